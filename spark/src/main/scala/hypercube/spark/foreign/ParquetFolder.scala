package hypercube.spark.foreign

import java.util.Objects

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.JsonNode
import com.fasterxml.jackson.databind.node.{ObjectNode, TextNode}
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.expressions.{Cast, EvalMode, Literal}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.{DataType, StringType, StructField, StructType}
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** Parquet files, named by their path or by a catalog. Their state is their listing. */
private final class ParquetFolder private (relation: LogicalRelation, files: HadoopFsRelation) extends ForeignTable {
  import ParquetFolder._

  private val options = files.options.toSeq.filterNot(_._1.startsWith("hypercube.")).sorted

  private lazy val hadoopSettings = files.sparkSession.sessionState.newHadoopConfWithOptions(files.options)

  /** In full, as its files are named. A stream's listing keeps its folder's path as it was written. */
  lazy val roots: Seq[Path] = files.location.rootPaths.map { root =>
    new Path(root.getFileSystem(hadoopSettings).makeQualified(root).toString)
  }

  private lazy val isRoot = roots.toSet

  override def name: String = ownName + view.fold("")(own => s" of the view $own")

  override def ownName: String = {
    val place = relation.catalogTable
      .map(_.qualifiedName)
      .orElse(writtenPath.map(new Path(_).toString))
      .getOrElse(files.location.rootPaths.mkString(", "))
    s"Parquet table $place${listingOptions.mkString}"
  }

  def listing: FileIndex = files.location

  /** The view of a DataFrame that holds the listing. */
  def view: Option[String] = files.options.get(ViewListings.Owner)

  def hasWildcard: Boolean = relation.catalogTable.isEmpty && writtenPath.exists(_.exists(Wildcards.contains(_)))

  /** What its wildcard matches by now. A view keeps its old matches. */
  def presentMatches: Seq[Path] =
    writtenPath.filter(_ => hasWildcard && view.isEmpty).toSeq.flatMap { written =>
      val pattern = new Path(written)
      val system = pattern.getFileSystem(hadoopSettings)
      Option(system.globStatus(system.makeQualified(pattern))).toSeq.flatten.map(_.getPath)
    }

  def isRecursive: Boolean = files.options.exists { case (option, value) =>
    option.equalsIgnoreCase("recursiveFileLookup") && value.toBoolean
  }

  /** Whether it asks for all of the files below one path. */
  def isAllOfItsRoot: Boolean = listing.rootPaths.size == 1 && !hasWildcard && listingOptions.isEmpty

  def hadoopOptions: Map[String, String] = files.options

  private def writtenPath: Option[String] = files.options.get(WrittenPath).orElse(files.options.get("path"))

  private def listingOptions = options.filter { case (option, _) => ListingOptions.exists(_.equalsIgnoreCase(option)) }

  override def reading: String = files.dataSchema.json + options.mkString

  override def pin(pins: StoredPins, session: SparkSession): JsonNode = new FolderPins(this, pins, session).pin(Nil)

  /** The listing without the files that are to be left out. */
  def stateWithout(isLeftOut: Path => Boolean): ObjectNode = {
    val state = StoredPins.newState()
    val columns = state.putObject("partition_columns")
    for (column <- files.partitionSchema) columns.put(column.name, column.dataType.typeName)
    val partitions = state.putArray("partitions")
    for {
      partition <- files.location.listFiles(Nil, Nil)
      kept = partition.files.filterNot(file => isLeftOut(file.getPath)) if kept.nonEmpty
    } {
      val own = partitions.addObject()
      val (values, listed) = (own.putArray("values"), own.putArray("files"))
      for ((value, column) <- partition.values.toSeq(files.partitionSchema).zip(files.partitionSchema))
        values.add(Objects.toString(cast(Literal(value, column.dataType), StringType), null))
      for (file <- kept)
        listed
          .addObject()
          .put("uri", file.getPath.toUri.toString)
          .put("bytes", file.getLen)
          .put("modified", file.getModificationTime)
    }
    state
  }

  override def open(state: JsonNode, session: SparkSession): LogicalPlan = {
    val schema = StructType(state.get("partition_columns").properties.asScala.toSeq.map { column =>
      StructField(column.getKey, DataType.fromJson(TextNode.valueOf(column.getValue.asText).toString))
    })
    val partitions = state.get("partitions").asScala.toSeq.map { partition =>
      PartitionDirectory(valuesOf(partition, schema), partition.get("files").asScala.map(statusOf).toArray)
    }
    if (relation.catalogTable.isEmpty) partitions.flatMap(_.files).foreach(file => requireInside(file.getPath))
    val pinned = files.copy(
      location = new PinnedListing(files.location.rootPaths, schema, partitions),
      partitionSchema = schema,
      fileFormat = new UnchangedParquetFormat,
      options = options.filterNot(option => Strict.keys.exists(_.equalsIgnoreCase(option._1))).toMap ++ Strict
    )(session)
    LogicalRelation(pinned)
  }

  /** A night's owner can write its pins, and must not reach files by them that the query could not name. */
  private def requireInside(file: Path): Unit = {
    val isBelowARoot = Iterator.iterate(file)(_.getParent).takeWhile(_ != null).exists(isRoot)
    if (!isBelowARoot || file.toUri.getPath.split('/').contains(".."))
      throw LostPin(s"$file has been removed from the $name since the night began.")
  }
}

private object ParquetFolder {
  private val WrittenPath = "hypercube.path"
  private val Wildcards = "*?[{"
  private val ListingOptions =
    Seq("pathGlobFilter", "recursiveFileLookup", "modifiedBefore", "modifiedAfter", "basePath")

  /** A file that is skipped would take its rows from only the later queries. */
  private val Strict = Map("ignoreMissingFiles" -> "false", "ignoreCorruptFiles" -> "false")

  def of(plan: LogicalPlan): Option[ParquetFolder] = PartialFunction.condOpt(plan) {
    case relation @ LogicalRelationWithTable(files: HadoopFsRelation, _) if isPlain(files) =>
      new ParquetFolder(relation, files)
  }

  /** Spark keeps only what a path's wildcards matched, and that changes as files are added. */
  def keepingItsPath(table: UnresolvedRelation): UnresolvedRelation = table.multipartIdentifier match {
    case Seq(format, path) if format.equalsIgnoreCase("parquet") && !table.options.containsKey(WrittenPath) =>
      val options = table.options.asCaseSensitiveMap.asScala.toMap.updated(WrittenPath, path)
      table.copy(options = new CaseInsensitiveStringMap(options.asJava))
    case _ => table
  }

  def isPlain(files: HadoopFsRelation): Boolean =
    files.fileFormat.getClass == classOf[ParquetFileFormat] && isListedBySpark(files)

  /** Table formats have listings of their own, and their files alone do not tell their rows. */
  def isListedBySpark(files: HadoopFsRelation): Boolean =
    files.location.getClass.getName.startsWith("org.apache.spark.sql.execution.")

  def filesIn(state: JsonNode): Seq[FileStatus] =
    state.get("partitions").asScala.toSeq.flatMap(_.get("files").asScala).map(statusOf)

  private def valuesOf(partition: JsonNode, schema: StructType): InternalRow =
    InternalRow.fromSeq(schema.zipWithIndex.map { case (column, at) =>
      cast(Literal.create(partition.get("values").get(at).textValue, StringType), column.dataType)
    })

  private def cast(value: Literal, to: DataType): Any = Cast(value, to, Some("UTC"), EvalMode.ANSI).eval()

  private def statusOf(file: JsonNode): FileStatus = {
    val path = new Path(java.net.URI.create(file.get("uri").asText))
    new FileStatus(file.get("bytes").asLong, false, 0, 0, file.get("modified").asLong, path)
  }
}
