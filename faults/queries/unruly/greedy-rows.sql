-- Each row wants 8 GB.
SELECT max(hash(array_repeat(id, 1000000000))) AS most FROM range(0, 6, 1, 6)
