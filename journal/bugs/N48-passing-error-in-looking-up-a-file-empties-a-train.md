# N48. A passing error in looking up a file empties a train

Status: open

Scripts: `passing-error-in-looking-up-a-file-empties-a-train`

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

A passing error in looking up a file can make a replica set a sound store aside, so that it needs a refill.

What it takes: a passing EIO.

## Cause

This comes from reading the code. `ManifestCheck.manifestIn` trusts `Files.exists`, which is false on any error.

## What is left to try

No fix has been tried.
