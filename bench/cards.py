#!/usr/bin/env python3
"""Writes a night of fraud analysts' queries over the tables of cards.sql.

    cards.py OUT [QUERIES] [SEED]

There are 91 fixed queries, so it writes no more than that, and the seed does not matter.
"""

import night_folder

if __name__ == "__main__":
    night_folder.main(lambda queries, seed: night_folder.listed_in("cards-queries.sql")[:queries], __doc__)
