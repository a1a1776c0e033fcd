"""The mark of a test that is expected to fail, for pytest and unittest. It means what KnownIssue means in JUnit."""

import functools
import unittest


def known_issue(name, fails_with):
    """Marks a test that asserts the right behaviour, and is expected to fail because of a bug that is still open.

    `name` is the bug's entry in the README's known issues. The test runs, and is reported as skipped if it fails
    on an assertion whose message contains `fails_with`. It fails if it passes, or if it ends in any other way.
    """

    def mark(test):
        @functools.wraps(test)
        def marked(*arguments, **fixtures):
            try:
                test(*arguments, **fixtures)
            except KeyboardInterrupt:
                raise
            except BaseException as failure:  # What pytest raises to skip a test is no Exception.
                if isinstance(failure, AssertionError) and fails_with.strip() and fails_with in str(failure):
                    raise unittest.SkipTest(f"Known issue {name}: {failure}") from failure
                raise AssertionError(
                    f'The test of the known issue {name} should fail on an assertion that says "{fails_with}", '
                    f"but it ended with {failure!r}"
                ) from failure
            raise AssertionError(
                f"The test of the known issue {name} passes. Remove its mark, and its entry in the docs."
            )

        return marked

    return mark
