#!/usr/bin/env python3
"""Writes a night as analysts write one: a few popular queries, and a long tail of their own.

    varied.py OUT [QUERIES=2000] [SEED=1]

batch.py's queries are 13 texts with other constants. Here an analyst copies a team's query, and every
second one then changes its structure. The queries mean the same in Spark and DuckDB, and their joins
are written in a sensible order. Seed 1 gives 135 forms in 200 queries, and 762 in 2,000.
"""

import math
import random

import night_folder
from engine import QUERIES

TEAMS = 120
# The reference queries that take these places in every 200.
UNFILTERED = {77: "01-triangle", 177: "05-cross-border-triangle"}
# A form is one choice for each aspect, drawn with these weights.
CHOICES = {
    "shape": {"ring3": 6, "ring4": 6, "ring5": 3, "ring6": 1, "ring8": 1, "ring2": 1}
    | {"chain2": 1, "chain3": 2, "diamond": 2},
    "start": {"watchlist": 5, "newest": 5, "offshore": 1, "young": 1, "large": 4, "anywhere": 2},
    "time": {"ordered": 2, "window": 4, "gaps": 3},
    "money": {"any": 2, "floor": 3, "decay": 4, "fee": 1, "returns": 1},
    "channel": {"any": 6, "first": 1, "no cards": 1},
    "party": {"none": 5, "abroad": 2, "business": 1, "risky": 1, "device": 1},
    "without": {"nothing": 6, "merchants": 2, "new devices": 1, "repeats": 1},
    "output": {"list": 5, "by origin": 3, "by channel": 1, "distinct": 1, "top": 1},
    "style": {"joins": 4, "commas": 1, "with": 1},
}


def choose(aspect, rng):
    return rng.choices(list(CHOICES[aspect]), CHOICES[aspect].values())[0]


def share_above(amount):
    """The fraction of the generated transfers that are at least this large."""
    return 1 - (math.log(amount) / 11) ** (2 / 3)


class Hunt:
    """One query: the tables with their conditions, and a rough count of the paths that it walks."""

    def __init__(self, form, rng):
        self.form, self.rng = form, rng
        self.length = 4 if form["shape"] == "diamond" else int(form["shape"][-1])
        self.last = f"t{self.length}"
        self.tables = {f"t{n}": ("transfers", []) for n in range(1, self.length + 1)}
        self.keeps = [1.0] + [40.0] * (self.length - 1)  # paths after each hop, for each path before it
        self.where, self.outer = [], ""
        for step in (self.shape, self.time, self.money, self.start, self.channel, self.party, self.without):
            step(form[step.__name__])

    def demand(self, hop, condition, keeps=1.0):
        """Adds a condition to a hop's join. `keeps` is the fraction of the paths that meet it."""
        self.tables[f"t{hop}"][1].append(condition)
        self.keeps[hop - 1] *= keeps

    def steps(self):
        """Each hop that passes on the money of another, with that other."""
        if self.form["shape"] == "diamond":
            return [(2, 1), (4, 3)]
        return [(n, n - 1) for n in range(2, self.length + 1)]

    def shape(self, shape):
        for hop, before in self.steps():
            self.demand(hop, f"t{hop}.src = t{before}.dst")
        if shape == "diamond":
            self.demand(3, "t3.src = t1.src AND t3.dst > t1.dst", 0.5)
            self.demand(4, "t4.dst = t2.dst", 1e-3)
        elif shape.startswith("ring"):
            self.demand(self.length, f"{self.last}.dst = t1.src", 1e-3)

    def time(self, rule):
        days = self.rng.randint(1, 4) if rule == "gaps" else self.rng.randint(5, 30)
        for hop, before in self.steps():
            keeps = {"ordered": 1 / hop, "window": days / 90 / (hop - 1), "gaps": days / 90}[rule]
            self.demand(hop, f"t{hop}.ts > t{before}.ts", keeps)
            if rule != "ordered":
                self.demand(hop, f"t{hop}.ts <= t{before if rule == 'gaps' else 1}.ts + INTERVAL {days} DAY")

    def money(self, rule):
        floor, kept, fee = self.rng.randint(500, 5000), self.rng.randint(80, 97) / 100, self.rng.randint(300, 1000)
        if rule == "floor":
            for hop in range(1, self.length + 1):
                self.demand(hop, f"t{hop}.amount >= {floor}", share_above(floor))
        elif rule == "returns":
            self.demand(self.length, f"{self.last}.amount >= t1.amount * {kept - 0.15:.2f}", 0.5)
        elif rule == "fee":
            self.demand(1, f"t1.amount >= {floor + 4000}", share_above(floor + 4000))
        for hop, before in self.steps():
            if rule == "decay":
                decayed = f"t{hop}.amount BETWEEN t{before}.amount * {kept} AND t{before}.amount"
                self.demand(hop, decayed, (1 - kept) / 8)
            elif rule == "fee":
                self.demand(hop, f"abs(t{hop}.amount - t{before}.amount) <= {fee}", 0.01)

    def start(self, start):
        between, pick = self.rng.randint, self.rng.choice
        accounts = {
            "watchlist": (f"s.risk_score >= {between(30, 80)} AND s.account_id % 400 = {between(0, 399)}", 4e-4),
            "offshore": (f"s.country = '{pick(['CY', 'PA', 'KY'])}' AND s.risk_score >= {between(20, 80)}", 6e-3),
            "young": (f"s.opened_on >= DATE '2026-{between(1, 9):02}-01'", 0.03),
        }
        if start in accounts:
            condition, keeps = accounts[start]
            self.tables = {"s": ("accounts", [condition])} | self.tables
            self.demand(1, "t1.src = s.account_id", keeps)
        elif start == "newest":
            days = between(1, 3)
            self.demand(self.length, f"{self.last}.ts >= TIMESTAMP '2026-12-{30 - days} 00:00:00'", days / 90)
        elif start == "large":
            amount = between(8000, 40000)
            self.demand(1, f"t1.amount >= {amount}", share_above(amount))

    def channel(self, rule):
        if rule == "first":
            self.demand(1, f"t1.channel = '{self.rng.choice(['wire', 'ach', 'instant'])}'", 0.25)
        elif rule == "no cards":
            for hop in range(1, self.length + 1):
                self.demand(hop, f"t{hop}.channel <> 'card'", 0.75)

    def party(self, rule):
        tests = {
            "abroad": "p.country NOT IN ('US', 'GB')",
            "business": "p.kind = 'business'",
            "risky": f"p.risk_score >= {self.rng.randint(10, 60)}",
        }
        if rule in tests:
            hop = 1 + self.form["place"] % self.length
            self.tables["p"] = ("accounts", [f"p.account_id = t{hop}.dst", tests[rule]])
        elif rule == "device":
            self.tables["d1"] = ("devices", ["d1.account_id = t1.src"])
            self.tables["d2"] = ("devices", ["d2.account_id = t1.dst", "d2.device_id = d1.device_id"])

    def without(self, rule):
        if rule == "merchants":
            merchant = "SELECT 1 FROM accounts m WHERE m.account_id = t1.dst AND m.kind = 'merchant'"
            self.where.append(f"NOT EXISTS ({merchant})")
        elif rule == "new devices":
            since = f"DATE '2026-{self.rng.randint(6, 11):02}-01'"
            self.outer = f"LEFT JOIN devices n ON n.account_id = t1.src AND n.first_seen >= {since}\n"
            self.where.append("n.device_id IS NULL")
        elif rule == "repeats":
            self.where += [f"t{hop}.src <> t1.src" for hop, _ in self.steps()]

    def is_sane(self):
        """It walks at most three paths for each transfer, and finds at most one for each hundred."""
        paths = [math.prod(self.keeps[:hop]) for hop in range(1, self.length + 1)]
        return max(paths) <= 3 and paths[-1] <= 0.01

    def output(self):
        """The select list, and the clauses that follow the WHERE."""
        hops = ", ".join(f"t{n}.transfer_id AS hop{n}" for n in range(1, self.length + 1))
        sent, last = "sum(t1.amount) AS sent", self.last
        return {
            "list": (f"{hops}, t1.src, t1.amount", ""),
            "by origin": (f"t1.src, count(*) AS hits, {sent}, max({last}.ts) AS latest", "GROUP BY t1.src\n"),
            "by channel": (f"t1.channel, count(*) AS hits, sum({last}.amount) AS arrived", "GROUP BY t1.channel\n"),
            "distinct": ("DISTINCT t1.src, t1.dst", ""),
            "top": (f"t1.src, {sent}", "GROUP BY t1.src\nORDER BY sent DESC, t1.src\nLIMIT 100\n"),
        }[self.form["output"]]

    def sql(self, ctes=None):
        """`ctes` must define `moves`, which the hunt then follows in place of the transfers."""
        style, (select, tail) = self.form["style"], self.output()
        ctes = ctes or (style == "with" and "moves AS (SELECT * FROM transfers WHERE src <> dst)")
        head = f"WITH {ctes}\n" if ctes else ""
        (first, own), *others = [
            (f"{'moves' if head and table == 'transfers' else table} {alias}", on)
            for alias, (table, on) in self.tables.items()
        ]
        if style == "commas" and not self.outer:
            source = ", ".join([first] + [name for name, _ in others]) + "\n"
            own = own + [condition for _, on in others for condition in on]
        else:
            joins = "".join(f"JOIN {name} ON {' AND '.join(on)}\n" for name, on in others)
            source = f"{first}\n{joins}{self.outer}"
        where = "WHERE " + "\n  AND ".join(own + self.where) + "\n" if own + self.where else ""
        return f"{head}SELECT {select}\nFROM {source}{where}{tail}"


def loosest(shape):
    """The hunt that lists the tuples of every other hunt of that shape."""
    form = {"start": "anywhere", "time": "ordered", "money": "any", "channel": "any", "party": "none"}
    return Hunt(form | {"shape": shape, "without": "nothing", "output": "list", "style": "joins"}, random.Random(0))


def draw_hunt(teams, rng):
    """Copies a team's form, a popular one more often, and may change some of its aspects."""
    form = rng.choices(teams, [1 / (rank + 5) for rank in range(TEAMS)])[0]
    while rng.random() < 0.5:
        aspect = rng.choice(list(CHOICES))
        form = form | {aspect: choose(aspect, rng)}
    hunt = Hunt(form, rng)
    return hunt if hunt.is_sane() else draw_hunt(teams, rng)


def draw(queries, seed):
    """The night's queries, as (name, SQL)."""
    return ((name, sql) for name, sql, _ in draw_with_hunts(queries, seed))


def draw_with_hunts(queries, seed):
    """The same as (name, SQL, hunt). A reference query has no hunt."""
    rng, teams = random.Random(seed), []
    while len(teams) < TEAMS:
        form = {aspect: choose(aspect, rng) for aspect in CHOICES} | {"place": rng.randrange(8)}
        if Hunt(form, rng).is_sane():
            teams.append(form)
    for number in range(queries):
        if name := UNFILTERED.get(number % 200):
            yield name[3:], (QUERIES / f"{name}.sql").read_text(), None
        else:
            hunt = draw_hunt(teams, rng)
            yield f"{hunt.form['start']}-{hunt.form['shape']}", hunt.sql(), hunt


if __name__ == "__main__":
    night_folder.main(draw, __doc__)
