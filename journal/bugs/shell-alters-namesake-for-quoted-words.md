# Quoted words made the shell repeat an `ALTER VIEW` on another view

**Found by.** A reader of the code.

**How it showed.** `ALTER VIEW v AS SELECT length('create or replace temp')` on a temporary view was repeated after a failover even if that view could not be made again. It then altered a lasting view of the same name.

**Cause.** `SessionReplayLog` looks for `CREATE OR REPLACE TEMP` anywhere in the text, since `EXECUTE IMMEDIATE` has it in quotes.

**Fix.** The words no longer count in an `ALTER`. They still do if that `ALTER` is itself inside an `EXECUTE IMMEDIATE`.

**Test.** `FailoverTest.whatWasDoneToATemporaryViewIsNotDoneToALastingOneOfItsName`.

**Cost.** None.
