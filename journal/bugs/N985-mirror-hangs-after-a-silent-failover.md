# N985. The mirror hangs after a silent failover of its database

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

The database's session ended with no packet to say so. The mirror printed nothing and wrote nothing for the 140 s that the tester watched.

## Cause

Its only limit was a socket timeout of 30 minutes, which emptying a large table needs. TCP's keepalive does not run while sent bytes are unacknowledged.

## Mend

While a statement lasts, `SessionWatch` asks every 15 s over a second connection whether the session still exists ([N861](N861-watch-aborts-a-healthy-session.md) says how), and aborts it if not, or if the server is out of reach. `PostgresMirrorIT.aLiveMirrorLeavesADatabaseThatHasGoneWithoutAWord` shows it.

| option | verdict |
|---|---|
| A timeout of a minute | Rejected. A slow database would never finish a large batch or a refill, and would begin it again for ever. |
| That, with 30 minutes for a refill | Rejected. A failover during a refill still hangs. |
| `TCP_USER_TIMEOUT` | Java has no such socket option. |

It costs a virtual thread for each statement, and a connection only for one that takes over 15 s.
