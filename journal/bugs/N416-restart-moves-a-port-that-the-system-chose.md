# N416. A restart without the store moves a port that the system chose

Status: mended

Scripts: none

Found by: a whole run of CI on c8bc15a6.

## How it showed

Three cases of `DefinedTwiceTest` never converged. Since [L17](L17-reverted-machine-reuses-tags.md)'s last fix, a depot that dials nobody also replaces its store after a fork. It then stayed `restoring`, and its peer could not reach it.

## Cause

The depot listened on port 0. The restart kept the clients' socket, but asked the system for a new port for peers.

## Mend

The restart listens on the port that it had.

## Test

Those three cases fail without the mend. They were not changed.

## Cost

None. But a forgery that one depot accepts can now cost any other depot a refill, where before it cost only one that dials.
