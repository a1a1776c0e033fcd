# The repeat of a saved DROP was refused

**Found by.** An independent tester.

**How it showed.** An analyst dropped her table `t` while `public` had one too. The repeat with the same key got `FORBIDDEN`, which says that nothing was saved.

**Cause.** The name was resolved before the key was looked up, and by then it meant everybody's table.

**Fix.** A name is refused only if the request's key has no version.

**Test.** `test_own_tables.py`, `test_a_saved_drop_is_repeated_though_its_name_now_means_everybodys_table`.
