package hypercube.spark.functions

import org.apache.spark.sql.catalyst.trees.TreeNode

/**
 * Reaches every plan and expression that a parsed node holds. Spark's own walks visit only children, and so miss the definitions
 * of a WITH, named windows, the values of `|> SET` and the PARTITION BY of a table argument.
 */
private object ParsedFields {
  def map[T <: TreeNode[_]](node: T)(change: TreeNode[_] => TreeNode[_]): T = {
    var changes = 0
    def mapped(field: Any): Any = {
      val before = changes
      val result = field match {
        case part: TreeNode[_] =>
          val changed = change(part)
          if (changed ne part) changes += 1
          changed
        case parts: Seq[_] => parts.toVector.map(mapped)
        case parts: Map[_, _] => parts.map { case (name, part) => name -> mapped(part) }
        case part: Option[_] => part.map(mapped)
        case (first, second) => (mapped(first), mapped(second))
        case (first, second, third) => (mapped(first), mapped(second), mapped(third))
        case other => other
      }
      if (changes == before) field else result
    }
    val fields = node.productIterator.map(mapped(_).asInstanceOf[AnyRef]).toArray
    if (changes == 0) node else node.makeCopy(fields).asInstanceOf[T]
  }

  def exists(node: TreeNode[_])(test: TreeNode[_] => Boolean): Boolean = {
    var isFound = test(node)
    map[TreeNode[_]](node) { part =>
      isFound ||= exists(part)(test)
      part
    }
    isFound
  }
}
