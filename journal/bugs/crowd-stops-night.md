# Busy analysts stopped the night

**Found by.** An independent tester, with 150 sessions that each asked one small query after another.

**How it showed.** The night had no result for as long as they went on.

**Cause.** Every free place went to an interactive query first. A quarter of the places was kept from nights, and none for them. Large rounds waited for memory in the same order.

**Options.**

| Option | Why not |
|---|---|
| Keep a quarter only while a night is there | A running query is never put back, so long queries that came first would still hold every place |
| Let a night pass the limit | The limit stands for the gateway's heap |
| Keep a quarter, and give the rest to interactive queries first | A crowd would leave the main job a quarter, and below four places nothing |

**Fix.** Each side has a quarter that the other cannot take, and a free place goes to the side that runs fewer. Equal sides take turns, which shares even one place. A few interactive queries are always the smaller side, and still go first.

For memory we first let a night's round go first while only interactive rounds held any. Its test showed the gap: when the last of those ends, nobody holds any, and the crowd takes it all again. Now the side that did not get the last large grant goes first.

Beside the same 150 sessions, in one run, the night now never went 45 s without a result.

**Cost.** Without a night, interactive queries run 48 at once where they ran 64.

**Test.** `SchedulerStateMachineTest`, and `SchedulerBounds` in every simulated schedule.
