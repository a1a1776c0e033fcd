# A shell stopped at a failover because of another client's global view

**Found by.** A tester who read [the fix for older global views](shell-reads-older-global-view.md).

**How it showed.** Another client made a global view at both gateways. The shell declared a variable, lost its gateway and stopped, saying that this view
would no longer be the same.

**Cause.** `SessionReplayLog` took every change of a shared view for the work of its last statement.

**Fix.** It does so only if the statement names the view, or can hide its name, as `EXECUTE IMMEDIATE` and `IDENTIFIER` can.

**Test.** `FailoverTest.anotherClientsGlobalViewStopsOnlyThatClient`.

**Cost.** None. A statement that can hide names is still taken to have made all changes since the one before.
