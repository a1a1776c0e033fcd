# Telling a client that its connection is gone

## The problem

A stock `pyspark-client` waited for ever when its gateway's machine lost power: four times in [an independent check](../checks/last-check.md#the-check-before). It had
sent everything, and all was acknowledged, so its kernel had no timer running. The machine that came back knew nothing of the connection,
and so had no reason to reset it. We had written that [no server can mend this](silent-machines.md). That was wrong.

## Options

| | |
|---|---|
| Pings in the client | They work, and the documents show them. But analysts have the stock client, and 4.1.3, the newest for our Spark, sends none. By its source 4.3.0 sends one a minute, which the gateway allows |
| Keep the client talking, with a message that it must answer | Not built. It would have something outstanding for only a moment after each |
| Forge a reset | Not built. It needs raw sockets, and the sequence number that went with the power |
| **Open the same connection again, from our end** | Built: `gateway/callers` |

The last is RFC 793's half-open discovery, and needs no privilege. The gateway sends a SYN from its own port to the client's. The
client's kernel answers with the acknowledgement that it expects, ours resets that, and the client has its error. The next SYN is
refused, which proves that it worked; so the gateway knocks until it is refused, for a day at most.

It must know whom to knock at. A client's address is synced to the local disk before its first request is served, and after its token has
been checked. Putting it in HDFS or ZooKeeper instead would make every new connection wait out their failovers, just when clients look for
another gateway. So the store gets only a copy, every 2 s, for a machine that returns without its disk.

A living gateway can strand a client too. It hangs up on one that is cut off, and its kernel soon stops repeating that. So it also knocks
when a connection ends that has brought no request for 30 s. That is why the listener shares its port (`SO_REUSEPORT`).

## The evidence

`gateway/src/test/python/strays.py` gives the gateway a network namespace, and a stock client an endless query. It first shows that the
client's socket is established and has no timer. One run each, from the moment that the gateway was ready or the link mended:

| Loss | Without the notes | With them |
|---|---|---|
| Power, and the store's copy removed | Still waiting after 30 s | An error at once |
| Power, and a new disk | Not run | An error after 1.8 s |
| A partition that outlasts the connection | Still waiting after 90 s | An error after 0.7 s |

CI runs the first two. The third takes over two minutes.

## Limits

- A machine that never returns, or returns at another address, tells nobody. Only pings help then.
- A firewall between the two may drop the knock. We have tried none, and no address translation.
- If the disk is full, no note is made, and only the copy remains. If it is lost within 2 s of a connection's start, neither does.
- After its first minute the gateway knocks once a minute.
