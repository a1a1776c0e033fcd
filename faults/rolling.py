"""Statements that race with loads, expiry and backups. At the end the cluster is destroyed and restored."""

import itertools
import random
import shutil
from pathlib import Path

import retention
import workload
from clients.connect import Connect
from lab.cluster import Cluster

# DuckDB runs the same text. Each would change the table again if it were applied twice, or miss a racing load's rows.
STATEMENTS = (
    ("transfers", "DELETE FROM transfers WHERE batch > 0 AND batch % 5 = {n} % 5"),
    ("transfers", "UPDATE transfers SET second = second + 1 WHERE id % 97 = {n} % 97"),
    ("accounts", "DELETE FROM accounts WHERE account % 53 = {n} % 53"),
    ("watchlist", "UPDATE watchlist SET account = account + 1 WHERE account IN (SELECT min(account) FROM watchlist)"),
    ("watchlist", "INSERT INTO watchlist SELECT max(account) + 1, {n} FROM watchlist"),
    (
        "limits",
        """MERGE INTO limits USING (SELECT 'region-' || CAST({n} % 16 AS STRING) AS name) named ON region = name
        WHEN MATCHED THEN UPDATE SET smallest = smallest + 1
        WHEN NOT MATCHED THEN INSERT (region, batch, smallest) VALUES (name, {n}, 1)""",
    ),
    ("notes", "CREATE OR REPLACE TABLE notes AS SELECT id FROM range({n}) AS numbers(id)"),
    ("notes", "DROP TABLE IF EXISTS notes"),
)


class RollingTraffic(retention.ExpiringTraffic):
    keep = 3

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self.backup: Path | None = None
        self._turns = itertools.cycle(STATEMENTS)

    def _habits(self) -> list:
        writers = [self._append, self._change, self._change, self._roll_back]
        return [*writers, self._expire, self._ask_latest, self._back_up]

    def _append(self, dice: random.Random) -> None:
        super()._append(dice)
        self._stop.wait(dice.uniform(2, 6))

    def _change(self, dice: random.Random) -> None:
        number, (table, statement) = next(self._numbers), next(self._turns)
        change = workload.Change(f"change-{number}", table, statement.format(n=number))
        client = dice.choice((self.connect, self.connect, self.command_line))
        self._load(client, change)
        if dice.random() < 0.2 and any(change == saved for saved, _ in self._acknowledged):
            client.load(change)
        self._stop.wait(dice.uniform(1, 4))

    def _roll_back(self, dice: random.Random) -> None:
        """The version is held while the request is open, and may expire as soon as it is answered."""
        name = f"hold-{dice.getrandbits(32):08x}"
        pin = self.connect.pin(name)
        if pin.complete and not self._stop.wait(dice.uniform(5, 15)):
            rollback = workload.Change(f"rollback-{next(self._numbers)}", back_to=pin.reply["report"]["version"])
            self._load(dice.choice((self.connect, self.command_line)), rollback)
        self.connect.unpin(name)
        self._stop.wait(dice.uniform(10, 20))

    def _back_up(self, dice: random.Random) -> None:
        self._stop.wait(dice.uniform(15, 30))
        folder = self.recorder.folder / f"backup-{next(self._numbers)}"
        if self.command_line.back_up(folder).complete:
            older, self.backup = self.backup, folder
            if older:
                shutil.rmtree(older)


def destroy_and_restore(cluster: Cluster, traffic: RollingTraffic) -> None:
    """Wipes every disk, restores the last backup into the empty cluster, and reads each of its versions whole."""
    if not traffic.backup:
        raise RuntimeError("no backup was completed")
    for machine in cluster.machines.values():
        machine.kill()
    for machine in cluster.machines.values():
        machine.save_logs()
        machine.disk.wipe()
    cluster.start()
    traffic.command_line.restore_backup(traffic.backup)
    reader = Connect(traffic.recorder, cluster.gateways(), 0, straying=0)
    reader.read_restored(traffic.backup.name)
