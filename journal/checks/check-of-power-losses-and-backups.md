# A record of power losses, backups and drains

An independent tester recorded 1,217 requests to five machines at `3b63e50e`, while 37 faults struck in 22 episodes, and replayed all 181 versions in DuckDB.
Five episodes were a loss of power everywhere, eight were aimed at a manifest's publication, five at backups, and two at a draining machine.
Nothing acknowledged was lost, and no answer was wrong. It found that [a full disk blocks a cold start](../bugs/full-disk-blocks-cold-start.md), that [a repeated backup refuses its own folder](../bugs/repeated-backup-finds-its-own-folder.md),
that [a dead backup leaves its copy](../bugs/dead-backup-leaves-its-copy.md), and that [an open file blocks a drain](../bugs/open-file-blocks-drain.md).

The computer was busy, so most JVMs ran with the quick compiler only. Two requests failed with errors of the JVM, probably since that setting shrinks the code cache. That was not proved.

| Promises | Verdict | Evidence |
|---|---|---|
| P1 P2 P80 P61 | Held | 204 acknowledgements |
| P3 | Held | 40 refused keys absent |
| P4 P5 P6 P7 P81 N68 (`loaded`) | Held | 272 keys, 331 listings |
| P8 P115 | Held for closed files | 17 counts of copies and 1 after a drain, up to 2,581 blocks. 4 blocks lacked copies: a night's temporary file, two of a dead backup, and one below data/ that went away minutes later (taken for a crashed load's, not proved) |
| P9 N73 | Held | No file missed; no retained version gone |
| P11 | Held | 2 dead drafts were gone 11 minutes later |
| P15 | Held | 177 queries |
| P16 P17 P18 P82 P118 P119 P122 (`rings`) N26 | Held | 333 results, 197 under a fault |
| P10 (nights) P20 P25 P42 P101 P102 P105 P125 (going on) | Held | 27 nights, 172 results |
| P13 | Held in part | Results at URLs were fetched soon after, and not again at the end |
| P14 | Held in part | 2 empty disks; `format` not tried |
| P22 | Held | 62 |
| P23 P24 | **Broke** | A repeated backup |
| P27 P93 N36; P29; P34 | Held | 299; 108; 206 reports |
| P35 P36 P94 (no endless wait) | Held | 1,217 replies; 491 calm requests |
| P41 P58 P109 | Held | A standby took over each time; times not checked |
| P43 | **Broke** | A full disk in a cold start. Whole after every episode once all of it was undone |
| P56 P97 | **Broke** | An open file in a drain. Removing and adding: not exercised |
| P83 | Held | 27 conditions |
| P84 | Held | 40 backups; 31 exist and are complete, 21 of them met a fault; 4 restored and compared. A fault in `restore`: not exercised |
| P19 P28 P30-P33 P37-P39 P44 P45 P47 P49 P57 P68 P89-P92 P100 P104 P110 P120 P123 | Perhaps met, but not checked by themselves | |
| P12 P21 P26 P40 P46 P48 P50-P55 P59 P60 P62-P67 P69-P79 P85-P88 P95 P96 P98 P99 P103 P106-P108 P111-P114 P116 P117 P121 P124 P126 P127, and all other N rows | Not exercised | |