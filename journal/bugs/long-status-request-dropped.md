# A status request of more than 4 KiB got no answer

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** A request for `/ready` or `/metrics` with a long cookie or token had its connection closed, which looks like a dead gateway.

**Cause.** `SmallHttpServer` bounds what it holds for each connection, and simply closed one that sent more.

**Fix.** It takes 8 KiB, as common web servers do, and answers a longer request with status 431. It discards up to 1 MiB more before it closes,
since closing with bytes unread could destroy the answer.

**Test.** `SmallHttpServerTest.aLongRequestIsServedOrToldThatItIsTooLong`.

**Cost.** Unfinished requests may hold twice as much memory.
