# N997. A field name of 0.4.0 is taken for a part of a set

Status: open

Found by: a model tester, on df9984c0.

## How it showed

Release 0.4.0 takes any field name. An upgraded replica hid a field named `probe\0\0e7\1`, showed `"probe":[7]` instead, and then refused the replicas of 0.4.0.

## Cause

`PartName.parse` judges by the name alone.

## What was done

The changelog's upgrade steps say how to find and rename such fields beforehand. No code changed. Stores of 0.5.0 already hold real parts under these names, so telling the two apart would take a new format.

## What is left

A fleet that skips the step still has the bug. `CountersInAnUpgradeTest.anOlderBuildsFieldIsShownWhateverItsName` is expected to fail.
