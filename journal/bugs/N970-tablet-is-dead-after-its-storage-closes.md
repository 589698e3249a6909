# N970. A tab is dead after the browser closes its storage

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Once the browser had closed the connection to IndexedDB, every call failed until a reload, and other tabs' edits were not sent.

## Cause

The connection was never opened again, and its tab kept the lead.

## Mend

A closed connection is opened again, and an id shows that it is still the same database. A leader that cannot store anything resigns. The test is in `offline-turns.test.ts`.
