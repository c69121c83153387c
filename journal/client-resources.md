# Memory, descriptors and credentials of connections

## Problem

Each limit held for one request, and none for their sum. Sixty clients that asked for 40 MB and stopped reading took a peer past
1 GiB. Trailers had no limit at all. With a soft limit of 1,024 descriptors, 1,100 idle connections without a token left the peer
unable to open a file, and it stopped. Credentials were checked when a connection or a request began, in four places with different
rules: the mirror process ignored generations, and nothing noticed an expiry.

## Memory

| Option | Verdict |
|---|---|
| A counter with reserve and release | Rejected on paper. A write's end has no callback below the transport's low-water mark, and each missed release would shrink the budget for good. |
| Stream rows from an open cursor | Rejected on paper. A slow client would hold a database snapshot, which stops SQLite's checkpoints and PostgreSQL's vacuum. |
| Always close the oldest holder | Under sustained overload no large response would finish. It remains for responses that cannot be refused: an outcome, a page of the feed, a SQL result. |
| **Ask the holders for their sizes at each large reservation** | Chosen. Requests and responses up to 16 KiB cost one comparison. |

OpenSSL's memory buffers keep their largest size, so a TLS connection would have retained its largest response until it closed.
Data now passes through them one record at a time.

## Descriptors

Refusing new connections at the limit lets idle ones without a token exclude everybody. They now have their own pool, for all ports,
in which a new one displaces the oldest.

## TLS

The SQL port used the event loop's TLS layer, and the other ports the memory-buffer layer, which
[ordering-waits.md](ordering-waits.md) found cheaper. Only the second remains. The two were not timed against each other again.

## One huge row

libpq receives a whole row before the peer can count it. A row of 300 MB took the process from 88 to 1,225 MB before its refusal.

| Option | Verdict |
|---|---|
| Count the bytes before each read | Rejected from libpq's source: one call keeps reading a long message until the socket is empty. |
| Wrap the statement in a size test | Rejected on paper: it converts every row twice, and fits neither `EXPLAIN` nor every write. |
| **Watch for the buffer** | Chosen. libpq enlarges it at the message's header, which shows as untouched memory in `/proc/self/statm`. It missed a 70 MB row once, so a received row is also measured before it is decoded. |

That row now leaves the process at 89 MB. Rows arrive singly, where 64 used to accumulate: ten of 60 MB peak at 437 MB, and 200,000
small ones take no longer. The cost is about three reads of that file per statement with a result. The connection must be closed, so
a trial is repeated, and refuses that statement without running it. The measure covers the process, so a query on another thread
could be refused too, if it is checked between that allocation and the close.
