package hypercube.spark.graph

import hypercube.spark.exec.{EngineExec, SameRowsRdd}
import hypercube.spark.layout.reduction.SurvivorScan
import hypercube.spark.logical.Repeatability
import hypercube.spark.query.{QueryOwner, QueryStatsRegistry}
import hypercube.spark.runtime.{ClusterModel, DriverRuntime}
import hypercube.spark.runtime.columnar.{BatchReaderExec, BatchRows}
import hypercube.spark.runtime.scope.QueryScopes
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.GenericArrayData
import org.apache.spark.sql.execution.{LocalTableScanExec, SparkPlan, SparkStrategy}
import org.apache.spark.sql.types.{StringType, StructType}

/**
 * Answers a [[GraphQuestion]]. Its rounds run when it is asked for its rows.
 *
 * @param columns of the transfers: payer, payee, and the time and the whole row if there are such
 * @param mayVary whether a second reading of the transfers may give other rows
 * @param isScan whether reading them moves no row
 */
private[graph] final case class GraphQuestionExec(
    question: Question,
    direction: Direction,
    maxFanout: Option[Long],
    columns: Seq[Option[Attribute]],
    ends: Seq[Attribute],
    mayVary: Boolean,
    isScan: Boolean,
    output: Seq[Attribute],
    children: Seq[SparkPlan])
    extends SparkPlan
    with EngineExec
    with BatchReaderExec {
  override def producedAttributes: AttributeSet = outputSet

  override protected def stringArgs: Iterator[Any] = Iterator(question, direction, maxFanout, columns.flatten, ends)

  override protected def withNewChildrenInternal(others: IndexedSeq[SparkPlan]): SparkPlan = copy(children = others)

  private def isText: Boolean = columns.head.get.dataType.isInstanceOf[StringType]

  private def transferFields: Option[Int] = columns(3).map(_.dataType.asInstanceOf[StructType].size)

  override protected def doExecute(): RDD[InternalRow] = QueryScopes.of(sparkContext).inQuery { scope =>
    QueryOwner.awaitEstimate(session)
    val stats = QueryStatsRegistry.current(session).getOrElse(QueryStatsRegistry.begin(session))
    val rounds = new Rounds(stats, scope, DriverRuntime.of(sparkContext))
    val rows = question match {
      case Question.Reach(length) => search(rounds, length, tracesPaths = false)
      case Question.ShortestPaths(length) => search(rounds, length, tracesPaths = true)
      case Question.Components => components(rounds)
    }
    val types = output.map(_.dataType).toArray
    rows.mapPartitions(_.map(UnsafeProjection.create(types)))
  }

  private def search(rounds: Rounds, maxLength: Int, tracesPaths: Boolean): RDD[InternalRow] = {
    val lists = ends.indices.map(listed(rounds, _))
    val (starts, targets) = (sparkContext.broadcast(lists.head.accounts), sparkContext.broadcast(lists.lift(1)))
    val transfers = rounds.keep(read(direction))(_.size)
    val shape = packer(direction).shape.copy(hasFrom = tracesPaths)
    val levels = new BreadthFirstSearch(rounds, transfers, Search(shape, starts, targets, maxFanout, maxLength)).run()
    if (tracesPaths) {
      val fields = transferFields
      Trail.allIn(levels, targets, rounds).map(GraphQuestionExec.pathOf(_, fields))
    } else
      BreadthFirstSearch.together(levels).flatMap { level =>
        level.found(targets.value).map { visit =>
          val start = starts.value(level.visits.start(visit).toInt)
          InternalRow(start, level.visits.to(visit), level.length, level.isHub.get(visit))
        }
      }
  }

  /** Without a limit on hubs, the transfers are merged where they lie. */
  private def components(rounds: Rounds): RDD[InternalRow] = {
    val text = isText
    val (transfers, hubs) = maxFanout match {
      case None => (read(Direction.Forward), new AccountIndex(text))
      case Some(limit) =>
        val hops = read(direction)
        val all = rounds.byAccount(hops, tasksFor(hops))
        val found = all.zipPartitions(all)((once, again) => Iterator(Fanouts.allHubs(once, again, text, limit)))
        (all, rounds.gather(found, text, "hubs, so give a larger max_fanout"))
    }
    val shared: Broadcast[AccountIndex] = sparkContext.broadcast(hubs)
    rounds.keep(Components.of(transfers, text, shared, rounds))(_.size).flatMap { links =>
      Iterator.tabulate(links.size) { link =>
        InternalRow(links.from(link), links.to(link), shared.value.find(links.from, link) >= 0)
      }
    }
  }

  /** Each task keeps a table of the accounts that it meets, so a few large ones do less work than many small ones. */
  private def tasksFor(rows: RDD[_]): Int = {
    val splits = rows.getNumPartitions
    splits.min(ClusterModel.of(sparkContext).cores).max(splits / GraphQuestionExec.MostSplitsPerTask).max(1)
  }

  /** The hops, where the transfers are read. */
  private def read(way: Direction): RDD[Hops] = {
    val own = packer(way)
    val chunks =
      BatchRows.batchesOf(children.head.execute(), children.head.output.map(_.dataType)).mapPartitions(own.pack)
    val same =
      if (!mayVary) chunks
      else SameRowsRdd.measured(chunks, DriverRuntime.of(sparkContext))(chunk => (chunk.size, chunk.digest))
    if (isScan) same.coalesce(tasksFor(same)) else same
  }

  private def packer(way: Direction): TransferPacker = {
    val ordinals = columns.map(_.map(ordinalIn(children.head, _)))
    val time = ordinals(2).zip(columns(2).map(_.dataType))
    TransferPacker(isText, way, ordinals.head.get, ordinals(1).get, time, ordinals(3).zip(transferFields))
  }

  /** A list that is written in the query takes no job. */
  private def listed(rounds: Rounds, list: Int): AccountIndex = {
    val (ordinal, text) = (ordinalIn(children(1 + list), ends(list)), isText)
    val what = "accounts to start from, or to end at"
    children(1 + list) match {
      case written: LocalTableScanExec =>
        Rounds.distinct(GraphQuestionExec.accountsIn(written.executeCollect().iterator, ordinal, text), text, what)
      case query =>
        rounds.gather(query.execute().mapPartitions(GraphQuestionExec.accountsIn(_, ordinal, text)), text, what)
    }
  }

  private def ordinalIn(input: SparkPlan, column: Attribute): Int = input.output.indexWhere(_.exprId == column.exprId)
}

private[graph] object GraphQuestionExec extends SparkStrategy {
  private val ListedAtOnce = 4096
  private val MostSplitsPerTask = 8

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case asked: GraphQuestion =>
      import asked._
      val mayVary = !Repeatability.isRepeatable(children.head) || Repeatability.runsUsersCode(children.head)
      val isScan = Repeatability.isPlain(children.head) && !children.head.exists(_.isInstanceOf[SurvivorScan])
      val columns = Seq(Some(src), Some(dst), time, transfer)
      Seq(
        new GraphQuestionExec(
          question,
          direction,
          maxFanout,
          columns,
          ends,
          mayVary,
          isScan,
          output,
          children.map(planLater)))
    case _ => Nil
  }

  private def accountsIn(rows: Iterator[InternalRow], ordinal: Int, isText: Boolean): Iterator[Accounts] =
    Iterator.continually(new Accounts(isText)).takeWhile(_ => rows.hasNext).tapEach { part =>
      while (part.size < ListedAtOnce && rows.hasNext) part.add(rows.next(), ordinal)
    }

  private def pathOf(trail: Trail, transferFields: Option[Int]): InternalRow = {
    val length = trail.accounts.size - 1
    val hops = transferFields.map { fields =>
      new GenericArrayData(Array.tabulate[Any](length) { hop =>
        val (row, bytes) = (new UnsafeRow(fields), trail.transfers(length - 1 - hop))
        row.pointTo(bytes, bytes.length)
        row
      })
    }
    val accounts = new GenericArrayData(Array.tabulate[Any](length + 1)(place => trail.accounts(length - place)))
    InternalRow.fromSeq(Seq[Any](length, accounts, trail.endsAtHub) ++ hops)
  }
}
