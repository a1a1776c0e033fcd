"""Only the assertion that a mark names keeps its test from failing. KnownIssueTest runs this."""

import unittest

from known_issue import known_issue


def outcome(ending=None, set_up=None):
    def end_with(error):
        if error:
            raise error

    class Marked(unittest.TestCase):
        def setUp(self):
            end_with(set_up)

        @known_issue("example", fails_with="the bug")
        def runTest(self):
            end_with(ending)

    result = Marked().run()
    return "failed" if not result.wasSuccessful() else "skipped" if result.skipped else "passed"


class KnownIssueTest(unittest.TestCase):
    def test_the_named_assertion_is_expected(self):
        self.assertEqual("skipped", outcome(AssertionError("here is the bug")))

    def test_any_other_ending_fails(self):
        for ending in (None, AssertionError("another"), ValueError("the bug"), unittest.SkipTest("the bug")):
            with self.subTest(ending=ending):
                self.assertEqual("failed", outcome(ending))

    def test_a_broken_set_up_fails(self):
        self.assertEqual("failed", outcome(AssertionError("the bug"), set_up=AssertionError("the bug")))


if __name__ == "__main__":
    unittest.main()
