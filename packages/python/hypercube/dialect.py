"""SQLAlchemy's dialect for URLs such as hypercube://gateway:15002: connecting, and reflecting the store's tables."""

import re
from typing import Any

from sqlalchemy import URL, Connection, exc, types
from sqlalchemy.engine import default, reflection

from hypercube import compilers, dbapi, value_types
from hypercube.dbapi.type_objects import base_name

SCALARS: dict[str, types.TypeEngine[Any]] = {
    "boolean": types.BOOLEAN(),
    "tinyint": types.SMALLINT(),
    "smallint": types.SMALLINT(),
    "int": types.INTEGER(),
    "bigint": types.BIGINT(),
    "float": types.REAL(),
    "double": types.DOUBLE(),
    "string": types.VARCHAR(),
    "binary": types.LargeBinary(),
    "date": types.DATE(),
    "timestamp": types.TIMESTAMP(timezone=True),
    "timestamp_ntz": types.TIMESTAMP(),
}


class SparkType(types.UserDefinedType[Any]):
    """A type that SQLAlchemy lacks, such as a map or a struct. Its values pass as they are."""

    cache_ok = True

    def __init__(self, name: str) -> None:
        self.name = name

    def get_col_spec(self, **options: Any) -> str:
        return self.name


class CountingContext(default.DefaultExecutionContext):
    execution_options: Any

    def pre_exec(self) -> None:
        """Otherwise an INSERT that is sent in several statements would report the rows of only the last."""
        self.execution_options = self.execution_options.union({"preserve_rowcount": True})


class HypercubeDialect(default.DefaultDialect):
    name = "hypercube"
    driver = "connect"
    execution_ctx_cls = CountingContext
    preparer = compilers.Identifiers
    statement_compiler = compilers.StatementCompiler
    ddl_compiler = compilers.TableCompiler
    type_compiler_cls = compilers.TypeCompiler
    colspecs = value_types.BY_GENERIC_TYPE

    supports_statement_cache = True
    supports_native_boolean = True
    supports_native_decimal = True
    supports_alter = False
    supports_empty_insert = False
    postfetch_lastrowid = False
    div_is_floordiv = False
    max_identifier_length = 255

    # The receipt of an UPDATE does not tell how many rows it matched.
    supports_sane_rowcount = False
    supports_sane_multi_rowcount = False

    # Each statement publishes a version, so many rows go into one.
    supports_multivalues_insert = True
    use_insertmanyvalues = True
    use_insertmanyvalues_wo_returning = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return dbapi

    def create_connect_args(self, url: URL) -> tuple[list[str], dict[str, Any]]:
        bare = URL.create("hypercube", host=url.host, port=url.port, database=url.database, query=url.query)
        return [bare.render_as_string()], {"token": url.password}

    def is_disconnect(self, e: Exception, connection: Any, cursor: Any) -> bool:
        return isinstance(e, dbapi.Error) and e.disconnected

    def do_rollback(self, dbapi_connection: Any) -> None:
        """The pool calls this for each connection that comes back, and there is no transaction to end."""

    def get_isolation_level_values(self, dbapi_connection: Any) -> list[Any]:
        return ["AUTOCOMMIT"]

    def get_isolation_level(self, dbapi_connection: Any) -> Any:
        return "AUTOCOMMIT"

    def set_isolation_level(self, dbapi_connection: Any, level: Any) -> None:
        pass

    def _get_default_schema_name(self, connection: Connection) -> str:
        return _unquoted(connection.exec_driver_sql("SELECT current_schema()").scalar_one())

    @reflection.cache
    def get_schema_names(self, connection: Connection, **options: Any) -> list[str]:
        return [_unquoted(name) for name in connection.exec_driver_sql("SHOW SCHEMAS").scalars()]

    @reflection.cache
    def get_table_names(self, connection: Connection, schema: str | None = None, **options: Any) -> list[str]:
        views = self.get_view_names(connection, schema, **options)
        return [name for name in self._listed(connection, "TABLES", schema) if name not in views]

    @reflection.cache
    def get_view_names(self, connection: Connection, schema: str | None = None, **options: Any) -> list[str]:
        return self._listed(connection, "VIEWS", schema)

    @reflection.cache
    def get_temp_view_names(self, connection: Connection, schema: str | None = None, **options: Any) -> list[str]:
        return self._listed(connection, "VIEWS", None, temporary=True)

    @reflection.cache
    def has_table(self, connection: Connection, table_name: str, schema: str | None = None, **options: Any) -> bool:
        try:
            self._ask_about(connection, "DESCRIBE TABLE {}", table_name, schema).close()
        except exc.NoSuchTableError:
            return False
        return True

    @reflection.cache
    def get_columns(
        self, connection: Connection, table_name: str, schema: str | None = None, **options: Any
    ) -> list[Any]:
        with self._ask_about(connection, "SELECT * FROM {} LIMIT 0", table_name, schema) as result:
            return [
                {"name": column.name, "type": _type_of(column.type_code), "nullable": True, "default": None}
                for column in result.cursor.description
            ]

    @reflection.cache
    def get_view_definition(
        self, connection: Connection, view_name: str, schema: str | None = None, **options: Any
    ) -> str:
        properties = dict(map(tuple, self._ask_about(connection, "SHOW TBLPROPERTIES {}", view_name, schema)))
        if "hypercube.view" not in properties:
            raise exc.NoSuchTableError(view_name)
        return properties["hypercube.view"]

    def get_pk_constraint(self, connection: Connection, table_name: str, *schema: Any, **options: Any) -> Any:
        return {"name": None, "constrained_columns": []}

    def get_indexes(self, connection: Connection, table_name: str, *schema: Any, **options: Any) -> list[Any]:
        return []

    get_foreign_keys = get_unique_constraints = get_check_constraints = get_indexes

    def _listed(self, connection: Connection, kind: str, schema: str | None, temporary: bool = False) -> list[str]:
        within = f" IN {self.identifier_preparer.quote_identifier(schema)}" if schema else ""
        rows = connection.exec_driver_sql(f"SHOW {kind}{within}")
        return sorted(name for _, name, is_temporary in rows if is_temporary == temporary)

    def _ask_about(self, connection: Connection, template: str, table: str, schema: str | None) -> Any:
        name = ".".join(map(self.identifier_preparer.quote_identifier, [schema, table] if schema else [table]))
        try:
            return connection.exec_driver_sql(template.format(name))
        except exc.ProgrammingError as error:
            if str(error.orig).startswith("[BAD_SQL] [TABLE_OR_VIEW_NOT_FOUND]"):
                raise exc.NoSuchTableError(name) from error
            raise


def _unquoted(name: str) -> str:
    return name[1:-1].replace("``", "`") if name.startswith("`") else name


def _type_of(type_code: str) -> types.TypeEngine[Any]:
    name = base_name(type_code)
    inside = type_code[len(name) + 1 : -1]
    if name == "decimal":
        precision, scale = inside.split(",")
        return types.DECIMAL(int(precision), int(scale))
    if re.fullmatch("interval (day|hour|minute|second).*", type_code):
        return types.Interval()
    if name == "array" and base_name(inside) != "array":
        return types.ARRAY(_type_of(inside))
    return SCALARS[name].copy() if name in SCALARS else SparkType(type_code)
