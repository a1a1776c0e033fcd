# A night read the latest version although a setting named another

**Found by.** The audit of `167f65e`.

**How it showed.** `night --set spark.hypercube.version=1` counted the rows of version 2.

**Cause.** The night chose its pin from `--version` alone, and the pin then replaced the setting.

**Fix.** `QueryOptions.chosenVersion` reads both.

**Test.** `RemoteCommandsTest.aNightReadsTheVersionThatASettingNames`.

**Cost.** None.
