"""Writes a night of market-surveillance queries over the tables of securities.sql: securities.py OUT QUERIES SEED.

A query is a hunt, which finds rows of (subject, isin, seen_at, amount), then up to two screens of those rows, then a
report on them. Each analyst keeps one way of writing joins and of naming steps.
"""

import re
import sys
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path
from random import Random

ANALYSTS = 400
OFFENCES = ("wash", "insider", "ramping", "mirror")
SECTORS = ("finance", "energy", "mining", "biotech", "property", "shipping")
COUNTRIES = ("GB", "US", "DE", "CH", "SG", "AE", "CY", "KY")


@dataclass(frozen=True)
class Link:
    """A table whose rows lead from a giver to a taker, and the roles of its columns."""

    table: str
    giver: tuple[str, ...]
    taker: tuple[str, ...]
    time: str
    amount: str
    label: str
    labels: tuple[str, ...]


TRADES = Link(
    "trades", ("seller_id",), ("buyer_id",), "traded_at", "quantity", "venue", ("XLON", "XNYS", "OTC", "DARK")
)
DELIVERIES = Link(
    "deliveries",
    ("from_firm", "from_book"),
    ("to_firm", "to_book"),
    "settled_at",
    "quantity",
    "reason",
    ("sale", "loan", "collateral", "gift"),
)
CALLS = Link("calls", ("caller_id",), ("callee_id",), "called_at", "duration_s", "medium", ("desk", "chat", "mobile"))


def columns(alias: str, names: tuple[str, ...]) -> str:
    return ", ".join(f"{alias}.{name}" for name in names)


def match(left: str, left_key: tuple[str, ...], right: str, right_key: tuple[str, ...]) -> str:
    return " AND ".join(f"{left}.{a} = {right}.{b}" for a, b in zip(left_key, right_key, strict=True))


class Draft:
    """One query being written: its random choices, its author's habits and its named steps."""

    def __init__(self, random: Random, habits: Random) -> None:
        self.random = random
        self.comma_joins = habits.random() < 0.25
        self.names_steps = habits.random() < 0.7
        self.lower_case = habits.random() < 0.3
        self.link = random.choice([TRADES, TRADES, TRADES, DELIVERIES, CALLS])
        self.last_day = date(2026, 6, 30) - timedelta(random.choice([0, random.randrange(90)]))
        self.steps: list[str] = []

    def pick(self, *choices: object) -> str:
        return str(self.random.choice(choices))

    def some(self, values: tuple[str, ...]) -> str:
        return ", ".join(f"'{value}'" for value in self.random.sample(values, self.random.randint(1, 3)))

    def period(self, shortest: int, longest: int) -> str:
        first_day = self.last_day - timedelta(self.random.randint(shortest, longest))
        return f"BETWEEN DATE '{first_day}' AND DATE '{self.last_day}'"

    def notable(self, alias: str) -> str:
        amount, label = f"{alias}.{self.link.amount}", f"{alias}.{self.link.label}"
        floor, labels = self.random.randrange(2000, 8000, 250), self.some(self.link.labels)
        return self.pick(
            f"{amount} >= {floor}",
            f"{amount} BETWEEN {floor} AND {floor + 2000}",
            f"{amount} % 50 = 0",
            f"{label} IN ({labels})",
            f"({label} IS NULL OR {amount} > {floor})",
        )

    def step(self, name: str, select: str) -> str:
        if not self.names_steps:
            return f"({select})"
        self.steps.append(f"{name} AS (\n{select}\n)")
        return name

    def joined(self, first: str, joins: list[tuple[str, str]], filters: list[str]) -> str:
        if self.comma_joins:
            tables = ", ".join([first, *(table for table, _ in joins)])
            filters = [condition for _, condition in joins] + filters
        else:
            tables = first + "".join(f"\nJOIN {table} ON {condition}" for table, condition in joins)
        return f"FROM {tables}\nWHERE " + "\n  AND ".join(filters)

    def findings(self, source: str, joins: list[tuple[str, str]], filters: list[str]) -> str:
        """Selects a hunt's rows from `source`, called t0. Their subject is the investor behind its giver."""
        link, subject = self.link, "t0.caller_id"
        if link is not CALLS:
            key = ("portfolio_id",) if link is TRADES else ("firm_code", "book_no")
            joins, subject = [*joins, ("portfolios p", match("p", key, "t0", link.giver))], "p.investor_id"
        select = f"SELECT {subject} AS subject, t0.isin, t0.{link.time} AS seen_at, t0.{link.amount} AS amount"
        return f"{select}\n{self.joined(f'{source} t0', joins, filters)}"

    def finish(self, select: str) -> str:
        text = "WITH " + ",\n".join(self.steps) + "\n" + select if self.steps else select
        if self.lower_case:
            text = re.sub(r"('[^']*')|[A-Z]+", lambda word: word[1] or word[0].lower(), text)
        return text + "\n"


def path(draft: Draft, hops: int, closed: bool) -> str:
    link = draft.link
    same_instrument = hops > 3 or draft.random.random() < 0.5
    period = draft.period(7, 60 if hops < 4 else 25) if same_instrument else draft.period(3, 10)
    rules = draft.random.sample(range(3), draft.random.randint(1, 2))
    joins, filters = [], [f"t0.{link.time} {period}", draft.notable("t0")]
    for hop in range(1, hops):
        this, last = f"t{hop}", f"t{hop - 1}"
        follows = [
            f"{this}.{link.time} > {last}.{link.time}",
            f"{this}.{link.time} BETWEEN {last}.{link.time} AND {last}.{link.time} + INTERVAL 2 DAY",
            f"ABS({this}.{link.amount} - {last}.{link.amount}) * 10 <= {last}.{link.amount}",
        ]
        conditions = [match(this, link.giver, last, link.taker), *(follows[rule] for rule in rules)]
        if same_instrument:
            conditions.append(f"{this}.isin = {last}.isin")
        if closed and hop == hops - 1:
            conditions.append(match(this, link.taker, "t0", link.giver))
        joins.append((f"{link.table} {this}", " AND ".join(conditions)))
        filters.append(f"{this}.{link.time} {period}")
    if draft.random.random() < 0.5:
        filters.append(f"NOT ({match('t0', link.giver, 't0', link.taker)})")
    return draft.findings(link.table, joins, filters)


def ring(draft: Draft) -> str:
    return path(draft, draft.random.choice([2, 3, 3, 3, 4, 4, 5]), closed=True)


def chain(draft: Draft) -> str:
    return path(draft, draft.random.randint(2, 4), closed=False)


def standing_triangle(draft: Draft) -> str:
    pairs = draft.step(
        "pairs",
        f"""SELECT seller_id, buyer_id, MIN(isin) AS isin, MAX(traded_at) AS traded_at, SUM(quantity) AS quantity
FROM trades WHERE traded_at {draft.period(30, 90)} AND seller_id <> buyer_id
GROUP BY seller_id, buyer_id HAVING {draft.pick("COUNT(*) > 1", "SUM(quantity) > 10000")}""",
    )
    draft.link = TRADES
    joins = [(f"{pairs} t1", "t1.seller_id = t0.buyer_id"), (f"{pairs} t2", "t2.seller_id = t1.buyer_id")]
    return draft.findings(pairs, joins, ["t2.buyer_id = t0.seller_id"])


def wash_sale(draft: Draft) -> str:
    draft.link = draft.random.choice([TRADES, DELIVERIES])
    link = draft.link
    key = ("portfolio_id",) if link is TRADES else ("firm_code", "book_no")
    filters = [
        f"t0.{link.time} {draft.period(14, 150)}",
        "other.investor_id = p.investor_id",
        draft.pick("other.firm_code <> p.firm_code", "other.opened_on > p.opened_on", draft.notable("t0")),
    ]
    return draft.findings(link.table, [("portfolios other", match("other", key, "t0", link.taker))], filters)


def before_news(draft: Draft) -> str:
    draft.link = TRADES
    joins = [("instruments i", "i.isin = t0.isin"), ("announcements n", "n.issuer_id = i.issuer_id")]
    informed = draft.pick(
        "insiders k WHERE k.investor_id = p.investor_id",
        "insiders k JOIN calls c ON c.caller_id = k.investor_id WHERE c.callee_id = p.investor_id",
    )
    filters = [
        f"t0.traded_at {draft.period(20, 90)}",
        f"n.announced_at BETWEEN t0.traded_at AND t0.traded_at + INTERVAL {draft.pick(5, 10, 14)} DAY",
        f"EXISTS (SELECT 1 FROM {informed} AND k.issuer_id = i.issuer_id)",
    ]
    return draft.findings("trades", joins, filters)


def off_market(draft: Draft) -> str:
    draft.link = TRADES
    joins = [("closing_prices c", "c.isin = t0.isin AND c.price_date = CAST(t0.traded_at AS DATE)")]
    far = draft.pick("t0.price > c.close_price * 1.2", "ABS(t0.price - c.close_price) > 8")
    return draft.findings("trades", joins, [f"t0.traded_at {draft.period(7, 120)}", far])


def mirror_trade(draft: Draft) -> str:
    draft.link = TRADES
    joins = [
        ("portfolios b", "b.portfolio_id = t0.buyer_id"),
        ("deliveries d", "d.from_firm = b.firm_code AND d.from_book = b.book_no AND d.isin = t0.isin"),
        ("firms f", "f.firm_code = d.to_firm"),
    ]
    filters = [
        f"t0.traded_at {draft.period(14, 90)}",
        f"d.settled_at BETWEEN t0.traded_at AND t0.traded_at + INTERVAL {draft.pick(2, 5, 10)} DAY",
        f"f.home_country IN ({draft.some(COUNTRIES)})",
    ]
    return draft.findings("trades", joins, filters)


def prearranged(draft: Draft) -> str:
    draft.link = TRADES
    period = draft.period(20, 45)
    spoke = draft.step("spoke", f"SELECT DISTINCT caller_id, callee_id FROM calls WHERE called_at {period}")
    joins = [("portfolios b", "b.portfolio_id = t0.buyer_id"), (f"{spoke} c", "c.callee_id = b.investor_id")]
    return draft.findings("trades", joins, ["c.caller_id = p.investor_id", f"t0.traded_at {period}"])


def burst(draft: Draft) -> str:
    link = draft.link
    giver = f"PARTITION BY {columns('e', link.giver)}"
    identifier = {TRADES: "trade_id", DELIVERIES: "delivery_id", CALLS: "call_id"}[link]
    order = f"{giver} ORDER BY {link.time}, {identifier}"
    measure, test = draft.random.choice(
        [
            (f"LAG({link.time}) OVER ({order})", f"t0.{link.time} < t0.signal + INTERVAL 2 HOUR"),
            (f"LEAD({link.amount}) OVER ({order})", f"t0.signal > 20 * t0.{link.amount}"),
            (f"SUM({link.amount}) OVER ({order} ROWS BETWEEN 3 PRECEDING AND CURRENT ROW)", "t0.signal > 22000"),
            (f"ROW_NUMBER() OVER ({order})", f"t0.signal = 1 AND {draft.notable('t0')}"),
            (f"COUNT(*) OVER ({giver}, isin)", "t0.signal >= 3"),
        ]
    )
    select = f"SELECT e.*, {measure} AS signal FROM {link.table} e WHERE {link.time} {draft.period(10, 60)}"
    return draft.findings(draft.step("sequenced", select), [], [test])


def fan(draft: Draft) -> str:
    link, period = draft.link, draft.period(10, 60)
    centre, rim = draft.random.sample([link.giver, link.taker], 2)
    hubs = draft.step(
        "hubs",
        f"""SELECT {columns("e", centre)} FROM {link.table} e WHERE {link.time} {period}
GROUP BY {columns("e", centre)} HAVING COUNT(DISTINCT {rim[0]}) >= {draft.pick(5, 8, 12)}""",
    )
    joins = [(f"{hubs} h", match("h", centre, "t0", centre))]
    return draft.findings(link.table, joins, [f"t0.{link.time} {period}", draft.notable("t0")])


def outsized(draft: Draft) -> str:
    link = draft.link
    peers = draft.pick("e.isin = t0.isin", match("e", link.giver, "t0", link.giver))
    usual = f"SELECT MAX(e.{link.amount}) FROM {link.table} e WHERE {peers} AND e.{link.time} < DATE '2026-03-01'"
    return draft.findings(link.table, [], [f"t0.{link.time} {draft.period(3, 30)}", f"t0.{link.amount} > ({usual})"])


def reciprocity(draft: Draft) -> str:
    link = draft.link
    back = match("e", link.giver + link.taker, "t0", link.taker + link.giver)
    test = f"{draft.pick('EXISTS', 'NOT EXISTS')} (SELECT 1 FROM {link.table} e WHERE {back} AND {draft.notable('e')})"
    return draft.findings(link.table, [], [f"t0.{link.time} {draft.period(3, 30)}", test])


def screens(draft: Draft) -> list[str]:
    """Conditions on a hunt's rows, called h."""
    referrals = f"FROM referrals r WHERE r.offence IN ({draft.some(OFFENCES)})"
    risky = draft.pick(
        f"domicile IN ({draft.some(COUNTRIES)})", "COALESCE(risk_score, 100) > 50", "adviser_ref LIKE 'ADV-1%'"
    )
    referred = draft.pick(
        f"EXISTS (SELECT 1 {referrals} AND r.investor_id = h.subject)",
        f"NOT EXISTS (SELECT 1 {referrals} AND r.investor_id = h.subject AND r.referred_at < h.seen_at)",
        f"h.subject NOT IN (SELECT r.investor_id {referrals} AND r.investor_id IS NOT NULL)",
    )
    choices = [
        referred,
        f"h.subject IN (SELECT investor_id FROM investors WHERE {risky})",
        f"h.isin IN (SELECT isin FROM instruments WHERE sector IN ({draft.some(SECTORS)}))",
    ]
    return draft.random.sample(choices, draft.random.choice([0, 0, 0, 1, 1, 2]))


def measures(draft: Draft) -> str:
    choices = [
        "SUM(h.amount) AS total",
        "MAX(h.amount) AS largest",
        "COUNT(DISTINCT h.isin) AS isins",
        "MIN(CAST(h.seen_at AS DATE)) AS first_seen",
        "SUM(CASE WHEN h.amount >= 5000 THEN 1 ELSE 0 END) AS blocks",
        "COUNT(*) FILTER (WHERE HOUR(h.seen_at) >= 17) AS after_hours",
    ]
    return ", ".join(["COUNT(*) AS hits", *draft.random.sample(choices, draft.random.randint(1, 3))])


def totals(draft: Draft, hits: str) -> str:
    return f"SELECT {measures(draft)} FROM {hits} h"


def leaders(draft: Draft, hits: str) -> str:
    key = draft.pick("h.subject", "h.subject", "h.isin")
    return f"""SELECT {key}, {measures(draft)} FROM {hits} h
GROUP BY {key} ORDER BY hits DESC, {key} NULLS LAST LIMIT {draft.pick(20, 100, 500)}"""


def trend(draft: Draft, hits: str) -> str:
    bucket = draft.pick("CAST(h.seen_at AS DATE)", "CAST(DATE_TRUNC('week', h.seen_at) AS DATE)", "HOUR(h.seen_at)")
    return f"SELECT {bucket} AS slot, {measures(draft)} FROM {hits} h GROUP BY 1 ORDER BY 1"


def breakdown(draft: Draft, hits: str) -> str:
    keys = f"v.{draft.pick('domicile', 'legal_form')}, i.{draft.pick('sector', 'asset_class')}"
    return f"""SELECT {keys}, {measures(draft)} FROM {hits} h
JOIN investors v ON v.investor_id = h.subject {draft.pick("JOIN", "LEFT JOIN")} instruments i ON i.isin = h.isin
GROUP BY {draft.pick(keys, keys, keys, f"ROLLUP ({keys})", f"CUBE ({keys})")}"""


def ranking(draft: Draft, hits: str) -> str:
    group, rank = draft.pick("v.domicile", "v.legal_form"), draft.pick("ROW_NUMBER", "RANK")
    ranked = draft.step(
        "ranked",
        f"""SELECT {group}, h.subject, SUM(h.amount) AS total,
{rank}() OVER (PARTITION BY {group} ORDER BY SUM(h.amount) DESC, h.subject) AS place
FROM {hits} h JOIN investors v ON v.investor_id = h.subject GROUP BY {group}, h.subject""",
    )
    return f"SELECT * FROM {ranked} r WHERE place <= {draft.pick(3, 5, 10)}"


def listing(draft: Draft, hits: str) -> str:
    return f"""SELECT DISTINCT subject, isin, CAST(seen_at AS DATE) AS seen_on, amount FROM {hits} h
ORDER BY amount DESC, subject, seen_on, isin NULLS LAST LIMIT {draft.pick(50, 200, 1000)}"""


def histogram(draft: Draft, hits: str) -> str:
    counted = draft.step("counted", f"SELECT subject, COUNT(*) AS hits FROM {hits} h GROUP BY subject")
    return f"SELECT LEAST(hits, {draft.pick(10, 25)}) AS band, COUNT(*) AS subjects FROM {counted} c GROUP BY 1"


def overlap(draft: Draft, hits: str) -> str:
    known = (
        f"{draft.pick('INTERSECT', 'EXCEPT', 'UNION')} SELECT investor_id FROM {draft.pick('insiders', 'referrals')}"
    )
    people = draft.step("people", f"SELECT subject AS investor_id FROM {hits} h\n{known}")
    return f"SELECT domicile, COUNT(*) AS subjects FROM {people} s JOIN investors USING (investor_id) GROUP BY domicile"


HUNTS = {
    ring: 28,
    chain: 18,
    standing_triangle: 5,
    wash_sale: 6,
    before_news: 5,
    off_market: 4,
    mirror_trade: 6,
    prearranged: 5,
    burst: 8,
    fan: 6,
    outsized: 4,
    reciprocity: 5,
}
REPORTS = {totals: 2, leaders: 5, trend: 2, breakdown: 3, ranking: 2, listing: 3, histogram: 1, overlap: 1}


def query(draft: Draft) -> tuple[str, str]:
    """Returns a query's kind and its text."""
    [hunt] = draft.random.choices(list(HUNTS), list(HUNTS.values()))
    [report] = draft.random.choices(list(REPORTS), list(REPORTS.values()))
    hits = draft.step("findings", hunt(draft))
    if conditions := screens(draft):
        hits = draft.step("screened", f"SELECT h.* FROM {hits} h\nWHERE " + "\n  AND ".join(conditions))
    return f"{hunt.__name__}_{report.__name__}", draft.finish(report(draft, hits))


def write_night(out: Path, queries: int, seed: int) -> None:
    for number in range(queries):
        analyst = f"analyst{number % ANALYSTS:03d}"
        kind, text = query(Draft(Random(f"{seed}:{number}"), Random(analyst)))
        (out / analyst).mkdir(parents=True, exist_ok=True)
        (out / analyst / f"q{number:05d}_{kind}.sql").write_text(text, encoding="utf-8")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit("usage: securities.py OUT QUERIES SEED")
    write_night(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]))
