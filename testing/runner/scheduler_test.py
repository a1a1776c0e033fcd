from runner.jobs import Job, Needs, Usage
from runner.scheduler import LAUNCHER, Scheduler


def job(name, seconds, busy=1.0, **needs):
    wanted = Needs(**needs)
    return Job(name, wanted), seconds and Usage(seconds, seconds * busy * wanted.cores, 0)


def simulate(*jobs, cores=range(4), memory_gib=100):
    """Each job's start and cores, if all take as long as expected."""
    scheduler = Scheduler(cores, memory_gib, {one.name: usage for one, usage in jobs if usage})
    scheduler.add(one for one, _ in jobs)
    now, running, starts = 0, [], {}
    while True:
        for placement in scheduler.start_what_fits(now):
            running.append(placement)
            starts[placement.job.name] = (now, list(placement.cores))
        if not running:
            return starts
        first = min(running, key=lambda placement: placement.expected_end)
        running.remove(first)
        scheduler.finish(first)
        now = first.expected_end


def test_the_longest_jobs_start_first_on_separate_cores_of_those_allowed():
    starts = simulate(job("short", 1), job("long", 30), job("middling", 10), cores=[8, 9, 12, 13])
    assert starts == {"long": (0, [8, 9]), "middling": (0, [12, 13]), "short": (10, [12, 13])}


def test_a_job_waits_for_memory():
    starts = simulate(job("first", 20, memory_gib=6), job("second", 10, memory_gib=6), memory_gib=10)
    assert starts["second"][0] == 20


def test_a_job_that_is_larger_than_the_machine_runs_alone():
    starts = simulate(job("large", 20, cores=8, memory_gib=50), job("small", 10), cores=range(2), memory_gib=10)
    assert starts == {"large": (0, [0, 1]), "small": (80, [0, 1])}


def test_a_wide_job_is_passed_only_by_one_that_does_not_delay_it():
    starts = simulate(job("first", 50), job("wide", 45, cores=4), job("a", 40), job("b", 30), job("c", 5))
    assert {name: start for name, (start, _) in starts.items()} == {"first": 0, "a": 0, "c": 40, "wide": 50, "b": 95}


def test_even_jobs_that_mostly_wait_share_no_core():
    starts = simulate(job("a", 20, busy=0.2), job("b", 10, busy=0.2), cores=range(2))
    assert {name: start for name, (start, _) in starts.items()} == {"a": 0, "b": 20}


def test_a_user_of_the_launcher_waits_until_it_is_built():
    assert simulate(job(LAUNCHER, 50), job("client", 10, launcher=True))["client"][0] == 50


def test_a_job_without_a_recorded_time_starts_before_the_short_ones():
    assert simulate(job("short", 10), job("new", None), cores=range(2))["new"][0] == 0
