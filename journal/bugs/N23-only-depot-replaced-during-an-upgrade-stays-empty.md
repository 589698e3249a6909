# N23. An only depot that is replaced during an upgrade stays empty

Status: open

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, an only depot that is replaced during an upgrade stays empty.

What it takes: TLS; an upgrade.

## Cause

This comes from reading the code. `Trust.isCautious` demands signatures until a level is known, which needs those writes.

## What is left to try

No fix has been tried.
