# The shell lost its session at its second failover

**Found by.** A tester of the clients.

**How it showed.** After two gateways were killed in turn, with a statement between, the shell failed with `CANNOT_MODIFY_STATIC_CONFIG` for
`spark.sql.warehouse.dir`.

**Cause.** The shell compared the second gateway's state with the first's, and logged the second's own setting as a change by the user.

**Fix.** After every move the shell starts from the state of the new gateway, once that has been checked.

**Test.** `aGatewaysOwnSettingIsNotCarriedToTheNext`, in `FailoverTest`.

**Cost.** A move always takes one call of `session_state`.
