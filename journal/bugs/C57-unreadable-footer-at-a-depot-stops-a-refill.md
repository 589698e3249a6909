# C57. An unreadable footer at a depot stops a train's refill

Status: open

Found by: the last attacker of the mend of [L32](L32-store-is-deleted-on-a-damaged-peers-word.md).

Scripts: `unreadable-footer-at-a-depot-stops-a-refill`

## How it showed

A train had set its store aside, and had no room for two. At its running depot, the sector with one table's footer gave EIO. The depot still read every record, but said `store_damaged`, and the train stayed `restoring` until the depot was restarted. Nothing was lost.

## Cause

L32's mend makes the depot open each table afresh before the train may delete its copy. It puts a footer back from `ends/` if the bytes are wrong, but not if the read is refused, since that may pass, nor if `store/` takes no new file.

## Mend

None was tried: it was found after the last mend that could be tested. L32's mend is kept, since the old bug lost data. Restart that depot, which restores the footer, or make room on the train.
