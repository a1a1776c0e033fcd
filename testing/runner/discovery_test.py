import pytest

from runner.discovery import split
from runner.jobs import Declarations, Needs, matches
from runner.project import ROOT
from runner.surefire import SurefireSettings

SELECTORS = {"a": ["a()"], "b": ["b()", "b(int)"], "c": ["c()"]}


@pytest.mark.parametrize("parts, names", [(2, "12"), (5, "123"), ("each", "abc")])
def test_the_parts_of_a_class_hold_each_of_its_tests_once(parts, names):
    jobs = split(Declarations({"core/SomeTest": {"parts": parts}}), "core/SomeTest", "whole", SELECTORS.copy)
    assert list(jobs) == [f"core/SomeTest/{name}" for name in names]
    assert sorted(sum(jobs.values(), [])) == ["a()", "b()", "b(int)", "c()"]


def test_a_pattern_covers_whole_parts_of_a_name():
    assert all(matches("cli/NightTest/2", pattern) for pattern in ("cli", "cli/", "NightTest", "cli/Night*", "*"))
    assert not any(matches("cli/VariedNightTest", pattern) for pattern in ("NightTest", "cl", "core/*"))


def test_a_later_declaration_overrides_only_what_it_names():
    declarations = Declarations({"cli": {"launcher": True, "cores": 3}, "cli/NightTest": {"cores": 4}})
    assert declarations.needs_of("cli/NightTest/1") == Needs(launcher=True, cores=4)
    assert declarations.needs_of("core/NewTest") == Needs()


def test_a_module_has_its_own_settings_for_surefire_and_its_parents():
    options = SurefireSettings("conformance").java_options()
    assert f"@{ROOT}/jvm.options" in options
    assert "-Dspark.sql.planChangeValidation=true" in options
    assert f"-Dspark.test.home={ROOT}/conformance/target/spark-home" in options
