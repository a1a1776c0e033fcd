"""Writes a night of customs analysts' queries. Usage: night.py OUT [QUERIES=2000] [SEED=1]"""

import random
import re
import sys
from collections.abc import Callable, Sequence
from datetime import date, timedelta
from pathlib import Path

QUERIES_EACH = 5
COUNTRIES = "CN DE US TR NL VN IN PL GB AE MY BR MA CY PA GE".split()
REGIMES = "import export transit warehouse reexport temporary".split()
CATEGORIES = "machinery textiles food electronics metals chemicals tobacco fuel".split()
SECTORS = "wholesale retail manufacturing forwarding recycling consulting".split()
FINDINGS = "paperwork undervalued misdescribed seized".split()
PARTIES = ("shipper_id", "consignee_id")


def money(value: str) -> str:
    return f"CAST({value} AS DECIMAL(20, 2))"


def whole(value: str) -> str:
    return f"CAST({value} AS BIGINT)"


def select(columns: Sequence[str], source: str, where: Sequence[str] = (), group: str = "", having: str = "") -> str:
    clauses = {"SELECT": ", ".join(columns), "FROM": source, "WHERE": "\n  AND ".join(where)}
    clauses |= {"GROUP BY": group, "HAVING": having}
    return "\n".join(f"{word} {text}" for word, text in clauses.items() if text)


def name_of(column: str) -> str:
    return re.split(r"[ .]", column)[-1]


class Analyst:
    """One person's habits, and the pieces from which that person puts a query together."""

    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self.lower_case, self.ordinals, self.comma_joins = (rng.random() < odds for odds in (0.35, 0.3, 0.2))
        self.likes_ctes = rng.random() < 0.7
        self.date_style = rng.randrange(4)
        self.hop_prefix = rng.choice(["c", "leg", "h", "m", "step"])
        self.limit = rng.choice([10, 20, 25, 50, 100, 200, 500])
        self.ctes: list[str] = []

    def one(self, *choices: str) -> str:
        return self.rng.choice(choices)

    def number(self, *choices: int) -> int:
        return self.rng.choice(choices)

    def chance(self, odds: float = 0.5) -> bool:
        return self.rng.random() < odds

    def some(self, choices: Sequence[str], least: int, most: int) -> list[str]:
        return self.rng.sample(choices, self.rng.randint(least, most))

    def among(self, column: str, choices: Sequence[str], most: int = 3) -> str:
        values = [f"'{value}'" for value in self.some(choices, 1, most)]
        return f"{column} IN ({', '.join(values)})" if values[1:] else f"{column} = {values[0]}"

    def named(self, name: str, sql: str, reused: bool = False) -> str:
        """A step of the query, as it is to be written after FROM and before an alias."""
        body = "(\n  " + sql.replace("\n", "\n  ") + "\n)"
        if not (self.likes_ctes or reused):
            return body
        self.ctes.append(f"{name} AS {body}")
        return name

    def period(self, column: str, *lengths: int) -> str:
        days = self.number(*lengths or (7, 14, 30, 45, 60, 90, 180))
        start = date(2025, 1, 1) + timedelta(365 - days if self.chance(0.25) else self.rng.randrange(366 - days))
        end = start + timedelta(days)
        if self.date_style == 0:
            return f"CAST({column} AS DATE) BETWEEN DATE '{start}' AND DATE '{end - timedelta(1)}'"
        if self.date_style == 1:
            return f"{column} >= '{start}' AND {column} < '{end}'"
        if self.date_style == 2:
            return f"{column} >= DATE '{start}' AND {column} < DATE '{start}' + INTERVAL {days} DAY"
        return f"{column} >= DATE '{start}' AND {column} < DATE '{end}'"

    def soon_after(self, later: str, earlier: str) -> str:
        days = self.number(2, 3, 5, 7, 10, 14, 21)
        if self.chance(0.2):
            return f"unix_timestamp({later}) - unix_timestamp({earlier}) BETWEEN 1 AND {days * 86400}"
        return f"{later} > {earlier} AND {later} <= {earlier} + INTERVAL {days} DAY"

    def large(self, c: str) -> str:
        return f"{c}.declared_value {self.one('>', '>=')} {self.rng.randrange(20, 125, 5) * 1000}"

    def cargo_test(self, c: str) -> str:
        return self.one(
            self.large(c),
            self.among(f"{c}.regime", REGIMES),
            self.among(f"{c}.origin_country", COUNTRIES, 5),
            f"{c}.gross_kg > {self.rng.randrange(500, 6000, 250)}",
            f"({c}.duty_paid IS NULL OR {c}.duty_paid < {c}.declared_value * 0.0{self.number(1, 2, 5)})",
            f"{c}.{self.one('broker_code', 'container_no', 'vessel_code')} IS NOT NULL",
            f"substr({c}.hs_code, 1, 2) <= '{self.rng.randint(10, 40)}'",
            f"lower({c}.description) LIKE '%{self.one('used', 'parts', 'scrap', 'phones', 'sample', 'bulk')}%'",
            f"{c}.hs_code IN (SELECT hs_code FROM goods WHERE {self.among('category', CATEGORIES)})",
            self.among(f"{c}.office_code", [f"OF{n:02}" for n in range(20)], 6),
            f"COALESCE({c}.origin_country, '??') <> '{self.one(*COUNTRIES[:5])}'",
        )

    def cargo(self, c: str = "c", *lengths: int) -> list[str]:
        return [self.period(f"{c}.lodged_at", *lengths), *(self.cargo_test(c) for _ in range(self.number(0, 1, 1, 2)))]

    def trader_test(self, t: str) -> str:
        return self.one(
            f"{t}.risk_band >= {self.number(3, 4, 5)}",
            f"{t}.struck_off_on IS NOT NULL",
            f"{t}.registered_on >= DATE '2024-{self.rng.randint(1, 9):02}-01'",
            self.among(f"{t}.country", COUNTRIES),
            self.among(f"{t}.sector", SECTORS, 2),
            f"upper({t}.trader_name) LIKE '%{self.one('FZE', 'HOLDINGS%', 'METALS%', 'LLC')}'",
            f"({t}.phone IS NULL OR {t}.address_key IS NULL)",
        )

    def suspects(self) -> str:
        return self.one(
            f"SELECT trader_id FROM watchlist WHERE score > {self.rng.randrange(10, 80, 5)}",
            f"SELECT trader_id FROM watchlist WHERE {self.among('source', ['tip', 'audit', 'sanctions', 'partner'])}",
            f"SELECT st.trader_id FROM traders st WHERE st.struck_off_on IS NOT NULL AND {self.trader_test('st')}",
            "SELECT trader_id FROM refund_claims WHERE status = 'rejected' GROUP BY trader_id "
            f"HAVING SUM(amount) > {self.rng.randrange(30, 70, 5) * 1000}",
            "SELECT trader_id FROM directors WHERE capacity = 'nominee' AND " + self.period("resigned_on", 60, 90, 180),
        )

    def measures(self, c: str = "c") -> list[str]:
        regime = self.one(*REGIMES)
        choices = [
            "COUNT(*) AS entries",
            f"{money(f'SUM({c}.declared_value)')} AS total_value",
            f"{money(f'SUM(COALESCE({c}.duty_paid, 0))')} AS duty",
            f"{whole(f'SUM({c}.gross_kg)')} AS total_kg",
            f"MAX({c}.declared_value) AS largest",
            f"COUNT(DISTINCT {c}.{self.one('hs_code', 'broker_code', 'office_code', 'consignee_id')}) AS spread",
            f"COUNT(*) FILTER (WHERE {c}.regime = '{regime}') AS n_{regime}",
            whole(f"SUM(CASE WHEN {c}.duty_paid IS NULL THEN 1 ELSE 0 END)") + " AS unpaid",
            f"CAST({self.one('MIN', 'MAX')}({c}.lodged_at) AS DATE) AS seen_on",
        ]
        return [self.one(*choices[:2]), *self.some(choices[2:], 0, 3)]

    def bucket(self, column: str) -> str:
        return self.one(
            f"CAST(date_trunc('{self.one('week', 'month')}', {column}) AS DATE)",
            f"CAST({column} AS DATE)",
            f"CAST(month({column}) AS INT)",
        )

    def ranked(self, columns: list[str], sql: str, lead: int) -> str:
        """Sorts by every column, the one at `lead` first, so that rows which tie are equal."""
        keys = [str(n + 1) if self.ordinals else name_of(column) for n, column in enumerate(columns)]
        first = keys.pop(lead) + " DESC"
        return f"{sql}\nORDER BY {', '.join(f'{key} NULLS LAST' for key in [first, *keys])}\nLIMIT {self.limit}"

    def listing(self, columns: list[str], source: str, where: Sequence[str] = ()) -> str:
        return self.ranked(columns, select(columns, source, where), -1)

    def summary(self, keys: list[str], values: list[str], source: str, where: Sequence[str], having: str = "") -> str:
        group = [str(n + 1) if self.ordinals else re.sub(r" AS \w+$", "", key) for n, key in enumerate(keys)]
        sql = select(keys + values, source, where, ", ".join(group), having)
        return self.ranked(keys + values, sql, len(keys)) if keys else sql

    def write(self, kind: Callable[["Analyst"], str]) -> str:
        self.ctes = []
        sql = kind(self)
        if self.ctes:
            sql = "WITH " + ",\n".join(self.ctes) + "\n" + sql
        if self.lower_case:
            sql = "'".join(part if n % 2 else part.lower() for n, part in enumerate(sql.split("'")))
        return sql + "\n"


def path(a: Analyst, length: int, closed: bool) -> str:
    hops = [f"{a.hop_prefix}{n + 1}" for n in range(length)]
    first, last = hops[0], hops[-1]
    table, where = "consignments", []
    shared = a.chance(0.4)
    if shared:
        table = a.named("big", select(["x.*"], "consignments x", [a.period("x.lodged_at"), a.large("x")]), True)
    else:
        where = [a.period(f"{first}.lodged_at", 7, 14, 30, 60, 90), a.large(first)]
        if length > 3:
            floor = a.large("{}")
            where[1:] = [floor.format(hop) for hop in hops]
    if a.chance(0.4):
        where.append(a.cargo_test(a.one(*hops)))
    if a.chance(0.2 if closed else 0.7):
        where.append(f"{first}.shipper_id IN ({a.suspects()})")
    likeness = a.one(
        "{b}.hs_code = {a}.hs_code",
        "{b}.declared_value BETWEEN {a}.declared_value * 0.9 AND {a}.declared_value * 1.15",
        f"abs({{b}}.gross_kg - {{a}}.gross_kg) <= {a.number(10, 50, 200)}",
        a.one("{b}.container_no = {a}.container_no", "{b}.broker_code = {a}.broker_code"),
        a.large("{b}"),
    )
    timing = a.soon_after("{b}.lodged_at", "{a}.lodged_at")
    if length <= 3 and a.chance(0.3):
        timing = "{b}.lodged_at > {a}.lodged_at"
    source = f"{table} {first}"
    for before, hop in zip(hops, hops[1:], strict=False):
        on = [f"{hop}.shipper_id = {before}.consignee_id", *(x.format(a=before, b=hop) for x in (timing, likeness))]
        if hop == last:
            on.append(f"{last}.consignee_id {'=' if closed else '<>'} {first}.shipper_id")
        if a.comma_joins:
            source += f", {table} {hop}"
            where += on
        else:
            source += f"\nJOIN {table} {hop} ON {' AND '.join(on)}"
    if length > 3 and a.chance():
        where += [f"{x}.shipper_id <> {y}.shipper_id" for x, y in zip(hops, hops[2:], strict=False)]
    parties = [f"{hop}.shipper_id AS party{n + 1}" for n, hop in enumerate(hops)]
    markup = money(f"{last}.declared_value - {first}.declared_value") + " AS markup"
    ending = a.rng.randrange(6)
    if ending == 0:
        return a.listing([*parties, f"{first}.consignment_id AS opened_by", markup], source, where)
    if ending == 1:
        return a.summary(parties, a.measures(first), source, where)
    if ending == 2:
        key = a.one(f"{first}.office_code", f"{first}.hs_code", f"{last}.broker_code", a.bucket(f"{first}.lodged_at"))
        values = [f"COUNT(DISTINCT {first}.shipper_id) AS starters", *a.measures(last)]
        return a.summary([f"{key} AS slice"] if a.chance(0.8) else [], values, source, where)
    found = a.named("found", select([*parties, markup], source, where))
    values = ["COUNT(*) AS paths", money("SUM(f.markup)") + " AS total_markup"]
    if ending == 3:
        key = a.one("t.country", "t.sector", "t.risk_band", "t.trader_name")
        return a.summary([key], values, f"{found} f JOIN traders t ON t.trader_id = f.party{a.number(1, 2)}", [])
    if ending == 4:
        claims = select(["trader_id", "SUM(amount) AS claimed"], "refund_claims", ["status <> 'withdrawn'"], "1")
        source = f"{found} f {a.one('JOIN', 'LEFT JOIN')} {a.named('claims', claims)} r ON r.trader_id = f.party1"
        return a.summary(["f.party1"], [*values, money("MAX(r.claimed)") + " AS refunds"], source, [])
    common = (
        f"{a.one('', '', 'NOT ')}EXISTS (SELECT 1 FROM directors d1 JOIN directors d2 ON d1.person_ref = d2.person_ref"
        f" WHERE d1.trader_id = f.party1 AND d2.trader_id = f.party{length})"
    )
    return a.summary(["f.party1", f"f.party{length}"], values, f"{found} f", [common])


def ring(a: Analyst) -> str:
    return path(a, a.number(2, 2, 3, 3, 3, 4, 4, 5, 6), True)


def chain(a: Analyst) -> str:
    return path(a, a.number(2, 2, 3, 3, 4), False)


def lanes(a: Analyst) -> str:
    columns = ["c.shipper_id AS src", "c.consignee_id AS dst", "COUNT(*) AS n", "SUM(c.declared_value) AS worth"]
    where = [a.period("c.lodged_at", 90, 180, 270, 365), a.large("c")]
    lane = a.named("lanes", select(columns, "consignments c", where, "1, 2", f"COUNT(*) >= {a.number(2, 3)}"), True)
    size = a.number(2, 3, 3, 4)
    source = f"{lane} l0" + "".join(f"\nJOIN {lane} l{n} ON l{n}.src = l{n - 1}.dst" for n in range(1, size))
    where = [f"l{size - 1}.dst = l0.src", *(f"l0.src < l{n}.src" for n in range(1, size))]
    weakest = money(f"LEAST({', '.join(f'l{n}.worth' for n in range(size))})") + " AS weakest"
    return a.listing([*(f"l{n}.src AS party{n}" for n in range(size)), weakest], source, where)


def report(a: Analyst) -> str:
    joins = [
        (f"traders t ON t.trader_id = c.{a.one(*PARTIES)}", ["t.country", "t.sector", "t.risk_band"]),
        ("goods g ON g.hs_code = c.hs_code", ["g.category", "g.chapter", "g.controlled"]),
        ("offices o ON o.office_code = c.office_code", ["o.region", "o.port_code"]),
        ("brokers b ON b.broker_code = c.broker_code", ["b.licence", "b.home_office"]),
        ("voyages v ON v.vessel_code = c.vessel_code AND v.voyage_no = c.voyage_no", ["v.flag", "v.from_port"]),
    ]
    source, keys, where = "consignments c", [], a.cargo()
    for join, columns in a.rng.sample(joins, a.number(0, 1, 2, 2, 3)):
        source += f"\n{a.one('JOIN', 'INNER JOIN', 'LEFT JOIN')} {join}"
        keys.append(a.one(*columns))
    if "traders t" in source and a.chance():
        where.append(a.trader_test("t"))
    if not keys or a.chance(0.3):
        band = "CASE WHEN c.declared_value < 1000 THEN 'low' WHEN c.declared_value < 50000 THEN 'mid' ELSE 'high' END"
        keys.append(a.one("c.regime", "c.origin_country", a.bucket("c.lodged_at"), band) + " AS slice")
    if a.chance(0.25):
        columns = keys + a.measures()
        group = f"{a.one('ROLLUP', 'CUBE')} ({', '.join(key.removesuffix(' AS slice') for key in keys)})"
        return a.ranked(columns, select(columns, source, where, group, "COUNT(*) > 0"), len(keys))
    return a.summary(keys, a.measures(), source, where, a.one("", "", f"COUNT(*) >= {a.number(5, 10, 20)}"))


def linked_parties(a: Analyst) -> str:
    if a.chance():
        source = "consignments c JOIN traders s ON s.trader_id = c.shipper_id"
        source += "\nJOIN traders r ON r.trader_id = c.consignee_id"
        links = ["s.address_key = r.address_key", "s.phone = r.phone", "s.parent_id = r.parent_id"]
        link = " OR ".join(a.some(links[:2], 1, 2) + a.some([links[2], "s.parent_id = r.trader_id"], 0, 2))
        keys, where = a.some(["s.country", "r.sector", "c.shipper_id", "c.hs_code"], 1, 2), [f"({link})"]
    else:
        source = "directors d JOIN consignments c ON c.shipper_id = d.trader_id"
        source += "\nJOIN directors e ON e.trader_id = c.consignee_id AND e.person_ref = d.person_ref"
        keys = a.some(["d.person_ref", "e.capacity", "c.consignee_id"], 1, 2)
        where = a.some(["(d.resigned_on IS NULL OR d.resigned_on > c.lodged_at)", "d.capacity <> 'secretary'"], 0, 2)
    return a.summary(keys, a.measures(), source, where + a.cargo("c", 30, 90, 180, 365))


def screen(a: Analyst) -> str:
    party, where = a.one(*PARTIES), a.cargo()
    entry = "{0}.office_code = c.office_code AND {0}.entry_no = c.entry_no"
    tests = [
        f"c.{a.one(*PARTIES)} IN ({a.suspects()})",
        f"NOT EXISTS (SELECT 1 FROM inspections i WHERE {entry.format('i')})",
        f"EXISTS (SELECT 1 FROM refund_claims r WHERE {entry.format('r')} AND r.amount > COALESCE(c.duty_paid, 0))",
        f"c.{party} NOT IN (SELECT trader_id FROM watchlist WHERE trader_id IS NOT NULL)",
        f"EXISTS (SELECT 1 FROM traders t WHERE t.trader_id = c.{party} AND {a.trader_test('t')})",
        f"c.declared_value * {a.number(2, 4, 10)} > (SELECT MAX(z.declared_value) FROM consignments z"
        " WHERE z.hs_code = c.hs_code)",
        "NOT EXISTS (SELECT 1 FROM consignments p WHERE p.shipper_id = c.shipper_id"
        " AND p.consignee_id = c.consignee_id AND p.lodged_at < c.lodged_at)",
        "(c.broker_code IS NULL OR c.broker_code IN (SELECT broker_code FROM brokers WHERE licence = 'suspended'))",
    ]
    where += a.some(tests, 1, 3)
    if a.chance():
        columns = ["c.consignment_id", f"c.{party}", *a.some(["c.description", "c.hs_code", "c.lodged_at"], 0, 2)]
        return a.listing([*columns, "c.declared_value"], "consignments c", where)
    return a.summary([f"c.{a.one(party, 'office_code', 'broker_code')}"], a.measures(), "consignments c", where)


def sequence(a: Analyst) -> str:
    key = a.one(*PARTIES, "container_no")
    over = f"OVER (PARTITION BY c.{key} ORDER BY c.lodged_at, c.consignment_id"
    changed = a.one("origin_country", "hs_code", "broker_code", "office_code")
    rows, days = a.number(2, 3, 5, 10), a.number(1, 3, 7)
    signal, test = a.rng.choice(
        [
            (f"LAG(c.{changed}) {over})", f"w.mark {a.one('<>', 'IS DISTINCT FROM')} w.{changed}"),
            (f"LEAD(c.lodged_at) {over})", f"w.mark < w.lodged_at + INTERVAL {a.number(6, 24, 72)} HOUR"),
            (
                f"MAX(c.declared_value) {over} ROWS BETWEEN {rows} PRECEDING AND 1 PRECEDING)",
                f"w.declared_value > {a.number(3, 5, 20)} * w.mark",
            ),
            (f"SUM(c.declared_value) {over} ROWS UNBOUNDED PRECEDING)", f"w.mark > {a.number(1, 2, 3)}00000"),
            (
                f"COUNT(*) OVER (PARTITION BY c.{key} ORDER BY unix_timestamp(c.lodged_at)"
                f" RANGE BETWEEN {days * 86400} PRECEDING AND CURRENT ROW)",
                f"w.mark >= {a.number(2, 3)}",
            ),
            (f"ROW_NUMBER() {over} DESC)", f"w.mark = 1 AND {a.large('w')}"),
        ]
    )
    where = [*a.cargo("c", 14, 30, 60, 90), f"c.{key} IS NOT NULL"]
    marked = a.named("marked", select(["c.*", f"{signal} AS mark"], "consignments c", where))
    return a.summary([f"w.{a.one(key, key, 'regime', 'office_code')}"], a.measures("w"), f"{marked} w", [test])


def bursts(a: Analyst) -> str:
    party = a.one(*PARTIES)
    over = "OVER (PARTITION BY party ORDER BY lodged_at, consignment_id"
    columns = [f"c.{party} AS party", "c.lodged_at", "c.consignment_id", "c.declared_value"]
    base = a.named("picked", select(columns, "consignments c", a.cargo("c", 14, 30, 60)))
    gap = f"CASE WHEN lodged_at <= LAG(lodged_at) {over}) + INTERVAL {a.number(1, 2, 4)} DAY THEN 0 ELSE 1 END AS opens"
    gaps = a.named("gaps", select(["p.*", gap], f"{base} p"))
    runs = a.named("runs", select(["g.*", whole(f"SUM(opens) {over})") + " AS run_no"], f"{gaps} g"))
    values = ["COUNT(*) AS entries", "MIN(lodged_at) AS began", money("SUM(declared_value)") + " AS worth"]
    return a.summary(["party", "run_no"], values, f"{runs} r", [], f"COUNT(*) >= {a.number(2, 3)}")


def leaders(a: Analyst) -> str:
    area, who = a.one("office_code", "origin_country", "regime", "hs_code"), a.one(*PARTIES, "broker_code")
    amount = a.one(money("SUM(c.declared_value)"), "COUNT(*)", whole("SUM(c.gross_kg)"))
    totals = select([f"c.{area}", f"c.{who}", f"{amount} AS volume"], "consignments c", a.cargo(), "1, 2")
    place = whole(f"{a.one('RANK', 'DENSE_RANK')}() OVER (PARTITION BY {area} ORDER BY volume DESC NULLS LAST)")
    columns = ["t.*", f"{place} AS place", money(f"SUM(volume) OVER (PARTITION BY {area})") + " AS area_volume"]
    placed = a.named("placed", select(columns, f"{a.named('totals', totals)} t"))
    return a.listing([area, who, "place", "area_volume", "volume"], f"{placed} p", [f"place <= {a.number(1, 3, 5)}"])


def surge(a: Analyst) -> str:
    key = a.one(*PARTIES, "broker_code", "hs_code", "vessel_code")
    month = f"CAST(date_trunc('{a.one('month', 'week')}', c.lodged_at) AS DATE) AS starts_on"
    columns = [f"c.{key}", month, money("SUM(c.declared_value)") + " AS worth"]
    totals = a.named("totals", select(columns, "consignments c", a.cargo("c", 60, 90, 120), "1, 2"))
    before = f"LAG(worth) OVER (PARTITION BY {key} ORDER BY starts_on) AS earlier"
    steps = a.named("steps", select(["t.*", before], f"{totals} t"))
    return a.listing([key, "starts_on", "earlier", "worth"], f"{steps} s", [f"worth > earlier * {a.number(2, 3, 8)}"])


def balance(a: Analyst) -> str:
    when, test = a.period("c.lodged_at"), a.cargo_test("c")
    if a.chance():
        sides = [
            select([f"c.{party} AS party", f"{sign}c.declared_value AS flow"], "consignments c", [when, test])
            for party, sign in zip(PARTIES, ("-", ""), strict=True)
        ]
        flows = a.named("flows", "\nUNION ALL\n".join(sides))
        values = [money("SUM(abs(flow))") + " AS turnover", money("SUM(flow)") + " AS net"]
        return a.summary(["party"], values, f"{flows} f", [], f"abs(SUM(flow)) * {a.number(5, 20)} < SUM(abs(flow))")
    columns = ["SUM(c.declared_value) AS worth", "COUNT(DISTINCT c.hs_code) AS codes"]
    sent, got = (
        a.named(name, select([f"c.{party} AS party", *columns], "consignments c", [when, test], "1"))
        for name, party in zip(("sent", "received"), PARTIES, strict=True)
    )
    source = f"{sent} s {a.one('FULL OUTER', 'LEFT', 'INNER')} JOIN {got} r ON r.party = s.party"
    source += "\nJOIN traders t ON t.trader_id = COALESCE(s.party, r.party)"
    gap = money("COALESCE(s.worth, 0) - COALESCE(r.worth, 0)") + " AS gap"
    columns = ["t.trader_name", "s.codes AS codes_out", "r.codes AS codes_in", gap]
    return a.listing(columns, source, [a.trader_test("t")])


def inspected(a: Analyst) -> str:
    join = a.one("JOIN", "JOIN", "LEFT JOIN")
    on = a.one("USING (office_code, entry_no)", "ON i.office_code = c.office_code AND i.entry_no = c.entry_no")
    values = [
        f"COUNT(CASE WHEN {a.among('i.outcome', FINDINGS)} THEN 1 END) AS findings",
        "COUNT(i.visit) AS visits",
        money("SUM(i.penalty)") + " AS fines",
        whole("SUM(i.found_kg - c.gross_kg)") + " AS hidden_kg",
        "COUNT(DISTINCT i.badge) AS inspectors",
    ]
    keys = a.some(["i.badge", "c.broker_code", "c.consignee_id", "c.origin_country", "c.hs_code"], 1, 2)
    having = a.one("", "COUNT(*) >= 2", "COUNT(i.visit) > 0 AND COUNT(i.penalty) = 0")
    return a.summary(keys, a.some(values, 2, 4), f"consignments c {join} inspections i {on}", a.cargo(), having)


def valuation(a: Analyst) -> str:
    source, where = "consignments c JOIN goods g ON g.hs_code = c.hs_code", a.cargo()
    style = a.rng.randrange(3)
    if style == 0:
        source += "\nJOIN duty_rates d ON d.chapter = g.chapter AND d.origin_country = c.origin_country"
        source += " AND c.lodged_at >= d.valid_from AND c.lodged_at < d.valid_until"
        where.append(f"COALESCE(c.duty_paid, 0) * {a.number(12, 20, 50)}000 < c.declared_value * d.basis_points")
    elif style == 1:
        where.append(f"c.declared_value * {a.number(2, 5, 10, 50)} < g.usual_price_kg * c.gross_kg")
    else:
        columns = ["n.hs_code", money("SUM(n.declared_value)") + " AS worth", whole("SUM(n.gross_kg)") + " AS kg"]
        norms = a.named("norms", select(columns, "consignments n", [a.period("n.lodged_at", 90, 180, 365)], "1"))
        source += f"\nJOIN {norms} m ON m.hs_code = c.hs_code"
        where.append(f"c.declared_value * m.kg * {a.number(3, 10, 30)} < m.worth * c.gross_kg")
    keys = a.some(["g.category", "c.consignee_id", "c.broker_code", "c.origin_country"], 1, 2)
    return a.summary(keys, a.measures(), source, where)


def refunds(a: Analyst) -> str:
    where = [a.period("r.filed_on", 60, 90, 180, 365), *a.some(["r.status <> 'withdrawn'", "r.amount > 500"], 0, 2)]
    values = [money("SUM(r.amount)") + " AS claimed", "COUNT(DISTINCT r.trader_id) AS claimants"]
    source = "refund_claims r JOIN traders t ON t.trader_id = r.trader_id"
    style = a.rng.randrange(4)
    if style == 0:
        values.append("array_join(sort_array(collect_set(t.country)), ',') AS countries")
        return a.summary(["r.payout_account"], values, source, where, f"COUNT(DISTINCT r.trader_id) > {a.number(1, 2)}")
    if style == 1:
        source += "\nLEFT JOIN consignments c ON c.office_code = r.office_code AND c.entry_no = r.entry_no"
        where.append(a.one("c.consignment_id IS NULL", "c.shipper_id <> r.trader_id", "r.amount > c.duty_paid * 3"))
    elif style == 2:
        source += "\nJOIN refund_claims q ON q.office_code = r.office_code AND q.entry_no = r.entry_no"
        where.append("q.claim_id <> r.claim_id")
    else:
        source += "\nJOIN consignments c ON c.consignee_id = r.trader_id JOIN traders s ON s.trader_id = c.shipper_id"
        where += [a.large("c"), f"unix_date(s.struck_off_on) - unix_date(r.filed_on) BETWEEN 0 AND {a.number(30, 90)}"]
    where += a.some([a.trader_test("t")], 0, 1)
    return a.summary(a.some(["t.trader_name", "t.sector", "r.office_code", "r.status"], 1, 2), values, source, where)


def containers(a: Analyst) -> str:
    events = "container_events e"
    where = [a.among("e.kind", ["resealed", "transshipped", "discharged", "gate_out"])]
    if a.chance():
        previous = "LAG(x.seal_no) OVER (PARTITION BY x.container_no ORDER BY x.event_at, x.event_id) AS old_seal"
        events = a.named("seals", select(["x.*", previous], "container_events x")) + " e"
        where = ["e.seal_no <> e.old_seal"]
    source = f"consignments c JOIN {events} ON e.container_no = c.container_no"
    source += f" AND {a.soon_after('e.event_at', 'c.lodged_at')}\nJOIN ports p ON p.port_code = e.port_code"
    where += a.cargo() + a.some(["p.free_zone", "p.country <> c.origin_country"], 0, 2)
    return a.summary(a.some(["p.country", "e.port_code", "c.shipper_id", "e.kind"], 1, 2), a.measures(), source, where)


def twins(a: Analyst) -> str:
    shared = a.one("container_no", "consignee_id", "shipper_id")
    other = "consignee_id" if shared == "shipper_id" else "shipper_id"
    on = [f"d.{shared} = c.{shared}", f"d.{other} {a.one('<>', '>')} c.{other}"]
    on.append(a.soon_after("d.lodged_at", "c.lodged_at"))
    on += a.some(["d.hs_code = c.hs_code", "d.office_code <> c.office_code", a.large("d")], 1, 2)
    keys = [f"c.{shared}"] if a.chance() else [f"c.{other} AS one_party", f"d.{other} AS other_party"]
    source = f"consignments c JOIN consignments d ON {' AND '.join(on)}"
    return a.summary(keys, a.measures("d"), source, [*a.cargo("c", 7, 14, 30), a.large("c")])


def splitting(a: Analyst) -> str:
    test = a.one(f"c.declared_value BETWEEN {a.number(800, 900, 950)} AND 999.99", "c.declared_value % 1000 = 0")
    keys = [f"c.{a.one(*PARTIES)}", *a.some([a.bucket("c.lodged_at") + " AS slice", "c.broker_code"], 0, 1)]
    having = a.one("COUNT(*) >= 2", "COUNT(DISTINCT c.office_code) > 1")
    return a.summary(keys, a.measures(), "consignments c", [a.period("c.lodged_at", 60, 180, 365), test], having)


def neighbours(a: Analyst) -> str:
    near, far = a.some(PARTIES, 2, 2)
    tiers = [a.named("tier0", a.suspects(), True)]
    for n in range(1, a.number(2, 3, 3)):
        source = f"consignments c JOIN {tiers[-1]} s ON s.trader_id = c.{near}"
        step = select([f"DISTINCT c.{far} AS trader_id"], source, [a.period("c.lodged_at", 30, 60, 90), a.large("c")])
        tiers.append(a.named(f"tier{n}", step, True))
    everyone = "\nUNION ALL\n".join(f"SELECT trader_id, {n} AS hops FROM {tier}" for n, tier in enumerate(tiers))
    nearest = select(["trader_id", "MIN(hops) AS distance"], f"{a.named('reached', everyone)} u", [], "trader_id")
    source = f"{a.named('nearest', nearest)} n JOIN traders t ON t.trader_id = n.trader_id"
    values = ["COUNT(*) AS firms", "COUNT(t.struck_off_on) AS struck_off"]
    return a.summary(["n.distance", a.one("t.country", "t.sector", "t.risk_band")], values, source, [])


def cohorts(a: Analyst) -> str:
    sets = [select([f"c.{a.one(*PARTIES)} AS trader_id"], "consignments c", a.cargo()) for _ in range(2)]
    both = f"\n{a.one('INTERSECT', 'EXCEPT')}\n".join(sets)
    if a.chance(0.4):
        both += f"\n{a.one('EXCEPT', 'UNION')}\n{a.suspects()}"
    source = f"{a.named('cohort', both)} k JOIN traders t ON t.trader_id = k.trader_id"
    if a.chance():
        claims = "(SELECT COUNT(*) FROM refund_claims r WHERE r.trader_id = t.trader_id) AS claims"
        return a.listing(["t.trader_id", "t.trader_name", claims], source, [a.trader_test("t")])
    return a.summary(a.some(["t.country", "t.sector", "t.risk_band"], 1, 2), ["COUNT(*) AS firms"], source, [])


def successors(a: Analyst) -> str:
    source = a.one(
        "traders o JOIN traders n ON n.address_key = o.address_key",
        "traders o JOIN traders n ON n.phone = o.phone",
        "traders o JOIN traders n ON n.parent_id = o.parent_id",
        "traders o JOIN directors d ON d.trader_id = o.trader_id JOIN directors e ON e.person_ref = d.person_ref"
        "\nJOIN traders n ON n.trader_id = e.trader_id",
    )
    source += f"\nJOIN consignments c ON c.{a.one(*PARTIES)} = n.trader_id"
    where = ["n.registered_on > o.registered_on", "c.lodged_at > o.struck_off_on"]
    where += [a.trader_test("n"), a.cargo_test("c")]
    return a.summary(["o.trader_id AS closed_firm", "n.trader_name"], a.measures(), source, where)


def scorecard(a: Analyst) -> str:
    facts = [
        (f"c.{a.one(*PARTIES)}", "COUNT(DISTINCT c.origin_country)", "consignments c", a.cargo()),
        ("c.shipper_id", "COUNT(DISTINCT c.consignee_id)", "consignments c", a.cargo()),
        ("r.trader_id", "COUNT(*)", "refund_claims r", [a.period("r.filed_on"), "r.status = 'rejected'"]),
        ("w.trader_id", "MAX(w.score)", "watchlist w", []),
        ("d.trader_id", "COUNT(*)", "directors d", ["(d.capacity = 'nominee' OR d.resigned_on IS NOT NULL)"]),
        (
            "c.consignee_id",
            "COUNT(*)",
            "inspections i JOIN consignments c ON c.entry_no = i.entry_no AND c.office_code = i.office_code",
            [a.among("i.outcome", FINDINGS), a.period("i.inspected_at")],
        ),
    ]
    source, columns, terms = "traders t", ["t.trader_id", "t.trader_name"], []
    for n, (key, value, table, where) in enumerate(a.rng.sample(facts, a.number(2, 3, 4, 5))):
        step = a.named(f"signal{n}", select([f"{key} AS trader_id", f"{value} AS points"], table, where, key))
        source += f"\nLEFT JOIN {step} s{n} ON s{n}.trader_id = t.trader_id"
        columns.append(f"s{n}.points AS points{n}")
        terms.append(f"{a.number(1, 2, 5, 10)} * COALESCE(s{n}.points, 0)")
    return a.listing([*columns, whole(" + ".join(terms)) + " AS risk"], source, [a.trader_test("t")])


def dossier(a: Analyst) -> str:
    firms = ", ".join(str(a.rng.randint(1, 4000)) for _ in range(a.number(1, 3, 8, 20)))
    where = [f"(c.shipper_id IN ({firms}) OR c.consignee_id IN ({firms}))"]
    if a.chance():
        source = f"consignments c JOIN traders t ON t.trader_id = c.{a.one(*PARTIES)}"
        return a.summary(["t.trader_name", "t.country"], a.measures(), source, where)
    source = "consignments c LEFT JOIN inspections i ON i.office_code = c.office_code AND i.entry_no = c.entry_no"
    entry = "c.office_code || '-' || CAST(c.entry_no AS STRING) AS entry_ref"
    return a.listing([entry, "c.declared_value", "COALESCE(i.outcome, 'none') AS result", "c.lodged_at"], source, where)


def dark_voyages(a: Analyst) -> str:
    source = "voyages v JOIN consignments c ON c.vessel_code = v.vessel_code AND c.voyage_no = v.voyage_no"
    source += "\nJOIN ports f ON f.port_code = v.from_port JOIN ports p ON p.port_code = v.to_port"
    tests = ["f.country <> c.origin_country", "(f.free_zone OR p.free_zone)", a.among("v.flag", COUNTRIES, 6)]
    where = [f"v.dark_hours > {a.number(6, 24, 48, 96)}", a.period("v.sailed_on", 60, 90, 180), *a.some(tests, 1, 2)]
    keys = ["f.country AS loaded_in", "p.country AS landed_in"] if a.chance() else ["v.vessel_code", "v.voyage_no"]
    return a.summary(keys, a.measures(), source, where)


WEIGHTS: dict[Callable[[Analyst], str], int] = {
    ring: 20, chain: 9, lanes: 4, report: 9, linked_parties: 5, screen: 8, sequence: 6, bursts: 2, leaders: 3,
    surge: 2, balance: 3, inspected: 3, valuation: 3, refunds: 4, containers: 3, twins: 3, splitting: 2,
    neighbours: 3, cohorts: 2, successors: 2, scorecard: 3, dossier: 2, dark_voyages: 2,
}  # fmt: skip


def main(out: str, queries: str = "2000", seed: str = "1") -> None:
    """The files' names are only numbers, so that a night's report does not tell what the queries are like."""
    rng = random.Random(int(seed))
    for number in range(int(queries)):
        person, place = divmod(number, QUERIES_EACH)
        if place == 0:
            analyst = Analyst(rng)
            favourites = rng.choices(list(WEIGHTS), list(WEIGHTS.values()), k=8)
        file = Path(out, f"analyst-{person:03}", f"{place}-q{number:04}.sql")
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(analyst.write(rng.choice(favourites)))


if __name__ == "__main__":
    if not 2 <= len(sys.argv) <= 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
