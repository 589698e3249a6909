# N969. A frozen tab stops all syncing and sending

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

The browser froze the tab that had been opened first. The visible tab's edits stayed queued beside a healthy depot.

## Cause

The leading tab kept its lock until it closed.

## Mend

Waiting tabs call the roll every two seconds, and take the lock after three missed calls. Two leaders for a moment do no harm, since each request is stored before it is sent and has a key. Our first version failed, because Chromium gives a frozen tab its messages. That tab answered the roll, and began a read that blocked every write for a minute. Both now start from a timer. Freezing a page under the test's driver is unreliable, so the test holds the lock from a page that does not answer. The test is in `offline-turns.test.ts`.

## What is left

A tab that is frozen during a change to the store still holds up the others.
