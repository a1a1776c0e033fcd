"""A DB-API connection."""

from pyspark.sql.connect import proto

from hypercube.dbapi.address import Address, GatewayChannel
from hypercube.dbapi.cursor import Cursor
from hypercube.dbapi.errors import Error, InterfaceError, NotSupportedError
from hypercube.dbapi.result import Result
from hypercube.dbapi.session import Execution, Session


class Connection:
    """A session at a gateway. There are no transactions: each change is saved by the time that `execute` returns."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._is_closed = False
        self._has_saved_since_commit = False

    def cursor(self) -> Cursor:
        self._require_open()
        return Cursor(self)

    def commit(self) -> None:
        self._require_open()
        self._has_saved_since_commit = False

    def rollback(self) -> None:
        """Raises if there is a change since the last `commit` or `rollback`, since it cannot be undone."""
        has_saved = self._has_saved_since_commit
        self.commit()
        if has_saved:
            raise NotSupportedError("BAD_OPTION", "There are no transactions, so the changes so far stay saved.")

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._session.close()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _require_open(self) -> None:
        if self._is_closed:
            raise InterfaceError("BAD_OPTION", "The connection is closed.", disconnected=True)

    def _run(self, statement: proto.Relation, execution: Execution, key: str | None) -> Result:
        result = self._session.run(statement, execution, key)
        if result.receipt():
            self._has_saved_since_commit = True
        return result


def connect(url: str, *, token: str | None = None, ca: str | None = None) -> Connection:
    """Opens a session at the first of the URL's gateways that answers.

    :param url: hypercube://[:TOKEN@]HOST[:PORT][/SCHEMA][?ca=FILE&standby=HOST:PORT]
    :param token: by default the URL's, or else that in HYPERCUBE_TOKEN
    :param ca: a file with the gateways' certificate, unless the system trusts it
    """
    address = Address.of(url, token, ca)
    connection = Connection(_first_session(address))
    if address.schema:
        try:
            connection.cursor().execute("USE `{}`".format(address.schema.replace("`", "``")))
        except BaseException:
            connection.close()
            raise
    return connection


def _first_session(address: Address) -> Session:
    for gateway in address.gateways[:-1]:
        try:
            return Session(GatewayChannel(address, gateway))
        except Error as error:
            if error.code != "GATEWAY_UNAVAILABLE":
                raise
    return Session(GatewayChannel(address, address.gateways[-1]))
