# Limits and budgets

**The problem.** An outside check of `0424b4a` ended or stalled a replica in nine ways, each with a request that no rule forbade: 5,400 tiny headers, 3.3 million ETags,
4,000 waiting queries, an `$or` of 12,000 terms. The round before had mended six others, each with a budget of its own. By then eleven places took a fraction of the heap,
and three chose a floor of free disk. Added up by hand for the default 2 GB, the fractions came to over 3 GB. So the fault was in the method: each feature had to think of
its own bound, and each forgot a different one.

**What we did** is three rules, each held by something other than memory.

| rule | where | what keeps a new feature to it |
|---|---|---|
| Whatever is not a record's write has a small limit. | `Limit` | Every read route is counted, and has its token checked again, by the router. A test holds the table to [the docs](../docs/limits.md). `rig flood` takes its inputs from the OpenAPI file. |
| One place divides the heap, and one the disk. | `HeapShare`, `DiskShare` | A test adds up the shares, and the layering test forbids `maxMemory()` anywhere else. |
| Long work can be cancelled, and stays away from commits. | `ReadScheduler` | Only the flood. This is the weakest of the three. |

## Choices

None of the losers was built.

| question | options | why this one |
|---|---|---|
| A bookmark of two 800 KB values | Sort by the first kilobyte only; refuse the query; **name the record and hash its values** | The first is silently wrong. The second lets one odd record break every sort of a collection. The third fails only if that very record changes between pages. |
| A waiting query | Charge for the parsed query; spool it; **keep its text, and parse it again** | Parsed, it can be a hundred times its text. With 72 KB of text and 1,600 reads, no further accounting is needed. We first made that the limit, but the independent check sends an `$in` of 20,000 values, so 16 queries at a time may be larger. |
| `If-Match` on 3.2 million fields | Check it away from the commit, and there prove only that the record is unchanged; limit the stored size; **limit the visible size, weighed as a read** | The first can starve on a busy record, and is unsound if a removal is reclaimed in between. The stored size includes garbage, so the same request would pass or fail by the luck of compaction. |
| Cancelling within a record | A scoped value that any loop can check; **a callback that the search is handed** | A read may flush the store or advance an index on its own thread, and an ambient check would have cancelled those half-way. |
| A full disk | Higher floors of free space; **ask derived data to give way, and try the write again** | Floors do nothing when another program fills the disk. We kept them too. |

To make the shares add up, request bodies got 16 MB where they had 32, and each kind of spool 20 MB where it had 32. The store's share did not change, since catch-up depends on it.
The sum leaves nothing for the collector, and counts on the peaks not all coming at once. It is a sum of estimates, and the flood is what tests them.

## What the flood found

Mending the header count, we saw that pipelined requests and one-byte chunks multiply in the same way, so the decoder now pauses with its bytes undecoded. Our first
version of that hung large bodies under TLS, which swallows the empty read that was meant to wake it. The suite caught it, and the flood would not have, as it speaks no TLS.

The flood itself then found no way to exhaust the heap, but three ways to take every connection. None was among the reported faults. A heap of 448 MB allows 1,800 connections.

| 4,000 clients that | why a PUT was kept out | mend |
|---|---|---|
| hold back a body's last byte | Each was waited for two minutes. We saw this while writing the flood. | When newcomers are waiting, it is three seconds. |
| always have another request ready | Only idle connections made room. | When newcomers are waiting, a connection ends with its answer. |
| put a stale `If-Match` on a large record | They queued for their turn without limit. | They count as reads. |

The last of these then showed a fourth fault. Their work went on after they had left, because a connection that is paused with pipelined requests is not being read, and
only reading shows that a client has gone. Such requests are now dropped once the one before them has taken two seconds. And a fifth: 3,500 queries sent in chunks of one byte kept
every place for reads long after their clients had left, since each chunk was handed to another thread. The decoder now joins them.

The sixth was that Netty accepts 16 connections each time that its thread comes round, so a newcomer behind 4,000 busy clients waited over 20 s to be accepted. It now accepts 256.

## Runs

Each is `tideline rig flood --rounds 1`, which is 152 floods, on six cores that the replica shared with the flood's own clients and with other tests. Both seeds failed at
first, as told above, and were run again after each mend. No run ran out of memory, or gave a 500.

| commit | heap | seed | the slowest PUT | beside |
|---|---|---|---|---|
| `db5d588` | 448 MB | 553795583229 | 19.4 s | 3,215 patches of 4,117 fields each, which it queued behind |
| `27edb62` | 2 GB | 767985953302 | 8.1 s | 4,000 clients that pipeline queries and read nothing |

So a PUT succeeds, but under the worst floods it is late, and the first figure is close to the 20 s that the test allows. Each input has had only two draws at full size,
and most new seeds may be expected to try something that these did not.

Three of the reported faults were also repeated by hand, with the default heap. Beside 64 sorts by 8 fields over 8 MB records, the slowest PUT took 70 ms. After three
queries of 256 conditions on a 780 KB array had been abandoned, a scan took 30 ms. A stale `If-Match` on 3.2 million fields got 413 in 7.9 s, and the slowest PUT beside it took 30 ms.
