# Files of a folder were left out of a load in silence, or loaded many times

**Found by.** The audit of `167f65e`.

**How it showed.** A load passed over a Latin-1 name, a broken link, and any name beyond ASCII if `LANG` named a locale that is not
installed. A link to `.` gave 41 copies. Under that locale two different keys were taken for one, so the second append was
acknowledged and not loaded.

**Cause.** Hadoop's local file system and its wildcard search leave out whatever they cannot examine, and follow links without
looking back. The launcher trusted the locale's name, but Java falls back to ASCII if any part of the locale is missing.

**Fix.** `LocalFolderReader` lists local folders, and `FileListing` matches wildcards against that. It refuses by name a broken link,
a name that does not decode, a link that leads in a circle or to a file that is listed anyway, and anything that is not a readable,
regular file. The launcher asks `locale charmap`, and uses `C.UTF-8` unless the whole answer is `UTF-8`. A key with bytes that did not
decode is refused.

**Test.** `LoadedFilesTest.whatCannotBeReadOnceIsRefusedByName`, `BadInputTest.aKeyThatLostCharactersInDecoding` and
`CommandsTest.textBeyondAsciiSurvivesALocaleThatIsNotInstalled`. The first two failed without the fix, and the old
launcher gave `z??rich` for the third one's commands.

**Cost.** A folder that holds both `2026-12-29/` and a link `latest` to it is refused, where its rows were doubled. No key may hold U+FFFD.
