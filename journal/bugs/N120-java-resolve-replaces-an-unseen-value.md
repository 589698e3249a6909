# N120. Java's `resolve` replaces a value that arrived unseen

Status: mended

## How it showed

A model examining the clients found it. A program read a record into a class that lacked a member of a nested field. A colleague changed that member, and `resolve` with the old read replaced it.

## Cause

For a field without conflicts, `Records.showsTheSame` compared both bodies after converting them to the caller's class.

## Mend

`Stored` keeps the JSON that it was converted from, and `resolve` compares that.

## Test

`TidelineTest.resolvingReplacesNoMemberThatArrivedSinceAndThatTheClassLacks`.

## Cost

A typed record also holds its JSON text. `Stored` has a ninth component. Its old constructor remains, but a record pattern needs one more place.
