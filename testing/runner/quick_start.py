"""Most of the suite's JVMs live for seconds, and would spend them loading and compiling classes."""

import os
import shlex
from pathlib import Path

from runner import project
from runner.jobs import Job, Needs, results_of
from runner.project import ROOT

SPARK_CLASSES = ROOT / "cluster/src/main/resources/hypercube/cluster/config/classes.txt.gz"
# Making an archive takes about as long as it saves this many jobs.
JOBS_THAT_REPAY_AN_ARCHIVE = 6
# Identity hash codes that differ from run to run, and a Spark that soon cleans up what is no longer referred to.
SHAKEN_JVM = ("-XX:+UnlockExperimentalVMOptions", "-XX:hashCode=0", "-Dspark.cleaner.periodicGC.interval=7s")


def archive_job_name(job: Job) -> str:
    return f"build/{job.directory.name}-archive"


def archive_for(job: Job) -> Path:
    return results_of(archive_job_name(job)) / "classes.jsa"


def java_options_of(job: Job) -> list[str]:
    """For every JVM that the job starts, executors and daemons too."""
    options = []
    if job.needs.compiler_tier == 1:
        options += ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=256m", "-XX:MetaspaceSize=256m"]
    if job.needs.class_archive:
        options.append(f"'-XX:SharedArchiveFile={archive_for(job)}'")
    if job.is_shaken:
        options += SHAKEN_JVM
    return options


def archive_jobs(jobs: list[Job]) -> list[Job]:
    """Nothing waits for these, since a JVM that finds no archive does without."""
    users = [job for job in jobs if job.needs.class_archive]
    return [
        archive_job(example)
        for directory, example in {job.directory: job for job in users}.items()
        if sum(job.directory == directory for job in users) >= JOBS_THAT_REPAY_AN_ARCHIVE
    ]


def archive_job(user: Job) -> Job:
    archive = archive_for(user)
    jars = os.pathsep.join(project.libraries(user.directory.name))
    files = ("-XX:SharedClassListFile=classes.txt", "-XX:SharedArchiveFile=unfinished.jsa")
    dump = shlex.join([project.jdk_tool("java"), "-Xshare:dump", *files, "-cp", jars])
    script = f"zcat {shlex.quote(str(SPARK_CLASSES))} >classes.txt && {dump} && mv unfinished.jsa {archive.name}"
    return Job(archive_job_name(user), Needs(cores=1, memory_gib=1), ["sh", "-c", script], archive.parent)
