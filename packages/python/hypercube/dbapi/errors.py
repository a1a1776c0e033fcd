"""The exceptions of PEP 249, each with one of the engine's error codes."""


class Warning(Exception):
    pass


class Error(Exception):
    """`code` is one of those in docs/reference/errors.md. If `disconnected`, the session may be gone, so reconnect.

    An OUTCOME_UNKNOWN has the `key` with which `Cursor.execute` repeats the change safely.
    """

    def __init__(self, code: str, reason: str, disconnected: bool = False, key: str | None = None) -> None:
        super().__init__(code, reason, disconnected, key)
        self.code, self.reason, self.disconnected, self.key = code, reason, disconnected, key

    def __str__(self) -> str:
        return f"[{self.code}] {self.reason}"


class InterfaceError(Error):
    """The driver was used wrongly, and sent nothing."""


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    """A value cannot pass between Python and the engine, or a load's files are faulty."""


class OperationalError(DatabaseError):
    """The statement was refused for now, was stopped or has failed, or its outcome is unknown."""


class IntegrityError(DatabaseError):
    """Never raised, since tables have no constraints."""


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    """The same statement would fail again."""


class NotSupportedError(DatabaseError):
    pass


_CLASSES: dict[str, type[DatabaseError]] = {
    **dict.fromkeys(
        ("BAD_SQL", "BAD_OPTION", "FORBIDDEN", "OUTPUT_EXISTS", "FILE_NOT_FOUND", "UNKNOWN_VERSION"), ProgrammingError
    ),
    **dict.fromkeys(("CORRUPT_FILE", "MALFORMED_CSV", "UNSUPPORTED_INPUT", "SCHEMA_MISMATCH"), DataError),
    "CORRUPT_STORE": InternalError,
}


def coded(code: str, reason: str, disconnected: bool = False) -> DatabaseError:
    return _CLASSES.get(code, OperationalError)(code, reason, disconnected)
