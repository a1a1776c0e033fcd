# Fewer stages and tasks

Every task passes through one thread of the gateway, which offers its slot to every stage in flight. On 250 executors that thread is the limit:
with 320 stages of 250 tasks in flight it spent 0.65 ms of CPU time on a task, against 0.12 ms with 32. Three changes answer that:
`WideStageQueue` brings the first figure down to the second, `SchedulerThreadLoad` stops a night's window, and `GridTaskCount` gives a busy night's grids fewer tasks.
The gains of the last two have not been measured.
