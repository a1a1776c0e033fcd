package hypercube.gateway.access;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.CreateDataFrameViewCommand;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.WriteOperation;
import org.sparkproject.connect.protobuf.Message;

/**
 * The Spark Connect requests that an analyst may send: every message in one, however deep, must be of a type named
 * here. That leaves out user-defined functions, artifacts, plug-ins, streams, caching and machine learning. SQL text
 * inside a request is for {@link StatementGuard}.
 */
public record RequestGuard(User user, ResultPathGuard pathGuard) {
    private static final Set<String> ALLOWED = Set.of("""
            ExecutePlanRequest ExecutePlanRequest.RequestOption ReattachOptions ResultChunkingOptions Plan UserContext
            ReattachExecuteRequest ReleaseExecuteRequest ReleaseExecuteRequest.ReleaseAll
            ReleaseExecuteRequest.ReleaseUntil ReleaseSessionRequest InterruptRequest FetchErrorDetailsRequest
            Origin PythonOrigin JvmOrigin StackTraceElement

            AnalyzePlanRequest AnalyzePlanRequest.Schema AnalyzePlanRequest.Explain AnalyzePlanRequest.TreeString
            AnalyzePlanRequest.IsLocal AnalyzePlanRequest.IsStreaming AnalyzePlanRequest.SparkVersion
            AnalyzePlanRequest.DDLParse AnalyzePlanRequest.SameSemantics AnalyzePlanRequest.SemanticHash

            ConfigRequest ConfigRequest.Operation ConfigRequest.Set ConfigRequest.Get ConfigRequest.GetWithDefault
            ConfigRequest.GetOption ConfigRequest.Unset ConfigRequest.IsModifiable KeyValue

            Command SqlCommand CreateDataFrameViewCommand WriteOperation

            Relation RelationCommon SQL SQL.ArgsEntry SQL.NamedArgumentsEntry WithRelations Read Read.NamedTable
            Read.DataSource Read.DataSource.OptionsEntry WriteOperation.OptionsEntry LocalRelation Range Project Filter
            Join Join.JoinDataType LateralJoin SetOperation Sort Limit Offset Tail Aggregate Aggregate.Pivot
            Aggregate.GroupingSets Sample Deduplicate SubqueryAlias Repartition RepartitionByExpression ToDF ToSchema
            WithColumns WithColumnsRenamed WithColumnsRenamed.Rename WithColumnsRenamed.RenameColumnsMapEntry Drop Hint
            Unpivot Unpivot.Values ShowString HtmlString UnresolvedTableValuedFunction NAFill NADrop NAReplace
            NAReplace.Replacement StatSummary StatDescribe StatCov StatCorr StatApproxQuantile

            Catalog CurrentCatalog CurrentDatabase ListTables ListColumns TableExists DropTempView ListCatalogs
            ListDatabases GetDatabase DatabaseExists GetTable SetCurrentDatabase SetCurrentCatalog

            Expression ExpressionCommon Expression.UnresolvedAttribute Expression.UnresolvedFunction
            Expression.ExpressionString Expression.UnresolvedStar Expression.UnresolvedRegex
            Expression.UnresolvedExtractValue Expression.UnresolvedNamedLambdaVariable Expression.UpdateFields
            Expression.Alias Expression.Cast Expression.SortOrder Expression.LambdaFunction Expression.Window
            Expression.Window.WindowFrame Expression.Window.WindowFrame.FrameBoundary CallFunction
            NamedArgumentExpression SubqueryExpression SubqueryExpression.TableArgOptions
            """.split("\\s+"));

    /** Values and their types, except user-defined types, which name a class. */
    private static final Pattern VALUE = Pattern.compile("Expression\\.Literal(\\.\\w+)?|DataType(\\.(?!UDT)\\w+)?");

    /** A builder's enableHiveSupport() sends this, and dbt always calls that. It is static, so Spark only warns of it. */
    private static final String HIVE_SUPPORT = "spark.sql.catalogImplementation";

    private static final Set<String> FORMATS = Set.of("parquet", "csv", "json");
    private static final Set<String> FILE_OPTIONS = Set.of("header", "sep", "inferschema");

    public void check(Message request) {
        RequestWalker.forEachMessage(request, this::checkMessage);
    }

    private void checkMessage(Message message) {
        String type = message.getDescriptorForType().getFullName().replace("spark.connect.", "");
        if (!ALLOWED.contains(type) && !VALUE.matcher(type).matches()) {
            throw user.forbidden("send this kind of request (" + type + ")");
        }
        checkFields(message);
    }

    private void checkFields(Message message) {
        if (message instanceof ConfigRequest.Operation config) {
            checkSettings(config);
        } else if (message instanceof LocalRelation rows && rows.hasData()) {
            checkRows(rows);
        } else if (message instanceof Read read && read.getIsStreaming()) {
            throw user.forbidden("read a stream");
        } else if (message instanceof Read.DataSource read) {
            checkFiles(read.getFormat(), read.getPathsList(), read.getOptionsMap());
        } else if (message instanceof WriteOperation write) {
            checkFiles(write.getSource(), List.of(write.getPath()), write.getOptionsMap());
        } else if (message instanceof CreateDataFrameViewCommand view && view.getIsGlobal()) {
            throw user.forbidden("change what other sessions see");
        }
    }

    /** Spark trusts the offsets in Arrow data, and would copy whatever lies in the gateway's memory beyond it. */
    private void checkRows(LocalRelation rows) {
        try {
            CheckedArrowReader.check(rows.getData());
        } catch (IOException | RuntimeException malformed) {
            throw user.forbidden("send rows that are not valid Arrow data");
        }
    }

    private void checkSettings(ConfigRequest.Operation config) {
        config.getSet().getPairsList().stream()
                .filter(pair -> !(config.getSet().getSilent() && pair.getKey().equals(HIVE_SUPPORT)))
                .forEach(pair -> SessionSettingsGuard.checkSet(user, pair.getKey(), pair.getValue()));
        config.getUnset().getKeysList().forEach(key -> SessionSettingsGuard.checkUnset(user, key));
        config.getGet().getKeysList().forEach(key -> SessionSettingsGuard.checkRead(user, key));
        config.getGetOption().getKeysList().forEach(key -> SessionSettingsGuard.checkRead(user, key));
        config.getGetWithDefault().getPairsList().forEach(pair -> SessionSettingsGuard.checkRead(user, pair.getKey()));
    }

    private void checkFiles(String format, List<String> paths, Map<String, String> options) {
        if (!FORMATS.contains(format)) {
            throw user.forbidden("use files other than Parquet, CSV and JSON");
        }
        paths.forEach(path -> pathGuard.check(user, path));
        for (String option : options.keySet()) {
            if (!FILE_OPTIONS.contains(option.toLowerCase(Locale.ROOT))) {
                throw user.forbidden("use the option " + option);
            }
        }
    }
}
