"""How SQLAlchemy's expressions, types and tables are written in Spark SQL."""

import re
from collections.abc import Iterable
from typing import Any

from sqlalchemy import BinaryExpression, Column, PrimaryKeyConstraint, Select, exc, types
from sqlalchemy.schema import CreateIndex
from sqlalchemy.sql import compiler

# SQLAlchemy's list, and the words that Spark would take for a clause or a function where a name may stand.
RESERVED = compiler.RESERVED_WORDS | set(
    """anti by cluster distribute exists fetch filter grouping interval lateral minus pivot qualify recursive semi since
    sort sweep tablesample unpivot values window""".split()
)
ONE_IF_CUT_UPWARDS = "if(sign({a} % {b}) = -sign({b}), 1, 0)"
QUOTED = re.compile(r"'[^']*(?:''[^']*)*'")


class Identifiers(compiler.IdentifierPreparer):
    reserved_words = RESERVED
    legal_characters = re.compile(r"^[A-Z0-9_]+\Z", re.IGNORECASE | re.ASCII)

    def __init__(self, dialect: Any) -> None:
        super().__init__(dialect, initial_quote="`", escape_quote="`")


class StatementCompiler(compiler.SQLCompiler):
    def limit_clause(self, select: Select[Any], **options: Any) -> str:
        clauses = {"LIMIT": select._limit_clause, "OFFSET": select._offset_clause}
        return "".join(f" {word} {self.process(n, **options)}" for word, n in clauses.items() if n is not None)

    def visit_empty_set_expr(self, element_types: list[Any], **options: Any) -> str:
        return f"SELECT {', '.join('NULL' for _ in element_types or [None])} WHERE false"

    def render_literal_value(self, value: Any, type_: Any) -> str:
        """For `literal_binds`. A type quotes any text by the standard, but a backslash begins an escape in Spark."""
        text = super().render_literal_value(value, type_)
        if QUOTED.fullmatch(text):
            return "'" + text[1:-1].replace("\\", "\\\\").replace("''", "\\'").replace("${", "$' '{") + "'"
        # After a minus, a second one would begin a comment.
        return f"({text})" if text.startswith("-") else text

    def visit_concat_op_binary(self, binary: BinaryExpression[Any], operator: Any, **options: Any) -> str:
        """Spark's || binds as tightly as + and -, where SQLAlchemy takes it to bind less."""
        return self._concat([binary.left, binary.right], options)

    def visit_concat_op_expression_clauselist(self, parts: Any, operator: Any, **options: Any) -> str:
        return self._concat(parts.clauses, options)

    def _concat(self, parts: Iterable[Any], options: dict[str, Any]) -> str:
        return f"concat({', '.join(self.process(part, **options) for part in parts)})"

    def visit_floordiv_binary(self, binary: BinaryExpression[Any], operator: Any, **options: Any) -> str:
        """Spark's / gives a DOUBLE for integers, and rounds decimals."""
        kinds = [side.type._unwrapped_dialect_impl(self.dialect) for side in (binary.left, binary.right)]
        if any(isinstance(kind, types.Float) for kind in kinds):
            template = "FLOOR({a} / {b})"
        elif all(isinstance(kind, types.Integer) for kind in kinds):
            template = f"({{a}} div {{b}} - {ONE_IF_CUT_UPWARDS})"
        elif any(isinstance(kind, types.Numeric) for kind in kinds):
            template = f"(FLOOR(ROUND(({{a}} - {{a}} % {{b}}) / {{b}})) - {ONE_IF_CUT_UPWARDS})"
        else:
            # div refuses a DOUBLE, which a value of unknown type may be. So the remainder corrects a first quotient.
            template = "(FLOOR({a} / {b}) + FLOOR(({a} - FLOOR({a} / {b}) * {b}) / {b}))"
        a, b = (f"({self.process(side, **options)})" for side in (binary.left, binary.right))
        return template.format(a=a, b=b)


class TableCompiler(compiler.DDLCompiler):
    """A table has no constraints. A primary key and NOT NULL, which every mapped class has, are left out."""

    def get_column_specification(self, column: Column[Any], **options: Any) -> str:
        return super().get_column_specification(column, **options).removesuffix(" NOT NULL")

    def visit_primary_key_constraint(self, constraint: PrimaryKeyConstraint, **options: Any) -> None:
        return None

    def visit_create_index(self, create: CreateIndex, *flags: Any, **options: Any) -> str:
        """pandas asks for an index by default, and a plain one changes no answer. SQLAlchemy must send something."""
        if create.element.unique:
            raise exc.CompileError(f"The index {create.element.name} is unique, and a table has no constraints.")
        return "SELECT 'A table has no indexes'"


class TypeCompiler(compiler.GenericTypeCompiler):
    def visit_VARCHAR(self, type_: types.String, **options: Any) -> str:
        return "STRING"

    visit_CHAR = visit_NCHAR = visit_NVARCHAR = visit_TEXT = visit_CLOB = visit_VARCHAR

    def visit_uuid(self, type_: types.Uuid[Any], **options: Any) -> str:
        return "STRING"

    def visit_BLOB(self, type_: types.LargeBinary, **options: Any) -> str:
        return "BINARY"

    visit_VARBINARY = visit_BLOB

    def visit_FLOAT(self, type_: types.Float[Any], **options: Any) -> str:
        return "FLOAT" if type_.precision and type_.precision <= 24 else "DOUBLE"

    def visit_DOUBLE_PRECISION(self, type_: types.Float[Any], **options: Any) -> str:
        return "DOUBLE"

    def visit_NUMERIC(self, type_: types.Numeric[Any], **options: Any) -> str:
        """Spark's own DECIMAL without a precision has no digit after the point."""
        scale = type_.scale if type_.scale is not None else 0 if type_.precision else 18
        return f"DECIMAL({type_.precision or 38}, {scale})"

    visit_DECIMAL = visit_NUMERIC

    def visit_TIMESTAMP(self, type_: types.DateTime, **options: Any) -> str:
        return "TIMESTAMP_LTZ" if type_.timezone else "TIMESTAMP_NTZ"

    visit_DATETIME = visit_TIMESTAMP

    def visit_INTERVAL(self, type_: Any, **options: Any) -> str:
        return "INTERVAL DAY TO SECOND"

    def visit_ARRAY(self, type_: types.ARRAY[Any], **options: Any) -> str:
        depth = type_.dimensions or 1
        return "ARRAY<" * depth + self.process(type_.item_type, **options) + ">" * depth
