"""The generated tables that benchmarks read. Each set is made once for a size and a seed, and kept under --work."""

import os
import shutil
import sys

import engine
import workloads


class Tidemark:
    """The reference tables, which `hypercube generate` makes."""

    names = ("transfers", "accounts", "devices")

    def __init__(self, options):
        self.work, self.url = options.work, getattr(options, "data", None)
        self.generate = ("generate", "--transfers", options.transfers, "--seed", options.seed)
        self.label = f"{options.transfers}-{options.seed}"
        self.checkout = getattr(options, "checkouts", [engine.ROOT])[0]

    def local(self):
        """The folder on this machine that holds a folder of Parquet files for each table."""
        folder = self.work / f"data-{self.label}"
        if not all((folder / name).exists() for name in self.names):
            generator = engine.Engine(["--home", self.work / "generator"], self.work, root=self.checkout)
            generator.make_once(folder, *self.generate)
        return folder

    def place_for(self, system):
        """The folder or URL from which the system loads the tables."""
        return system.make_once(f"{self.url}/data-{self.label}", *self.generate) if self.url else self.local()


class MadeByDuckDb:
    """The tables, other than temporary ones, that a DuckDB script makes from the variables `scale` and `seed`."""

    def __init__(self, script, options):
        self.work, self.url = options.work, getattr(options, "data", None)
        self.variables = f"SET VARIABLE scale = {options.scale}; SET VARIABLE seed = {options.seed};"
        self.label = f"{script.stem}-{options.scale}-{options.seed}"
        self.script = script

    @property
    def names(self):
        return sorted({file.parent.name for file in self.local().glob("*/*.parquet")})

    def local(self):
        folder = self.work / f"data-{self.label}"
        if not folder.exists():
            unfinished = self.work / f"unfinished-{os.getpid()}"
            try:
                self._generate(unfinished)
                unfinished.rename(folder)
            finally:
                shutil.rmtree(unfinished, ignore_errors=True)
        return folder

    def place_for(self, system):
        """A cluster cannot run DuckDB's SQL, so under --data it must find a copy of the local folder."""
        return f"{self.url}/data-{self.label}" if self.url else self.local()

    def _generate(self, folder):
        try:
            import duckdb
        except ImportError:
            sys.exit(f"Only DuckDB can make data-{self.label}. Copy that folder or target/bench-venv from another machine.")
        folder.mkdir(parents=True)
        with duckdb.connect(config={"threads": engine.cores(), "temp_directory": str(folder / "spill")}) as db:
            db.execute("SET enable_progress_bar = false;" + self.variables)
            db.execute(self.script.read_text())
            for (name,) in db.execute("SELECT table_name FROM duckdb_tables() WHERE NOT temporary").fetchall():
                db.execute(f"COPY {name} TO '{folder / name}' (FORMAT parquet, PER_THREAD_OUTPUT)")


def of(options):
    """The tables that the options' workload reads. Only a night has a choice."""
    script = workloads.WORKLOADS[getattr(options, "workload", "varied")].data_script
    return MadeByDuckDb(workloads.FOLDER / script, options) if script else Tidemark(options)
