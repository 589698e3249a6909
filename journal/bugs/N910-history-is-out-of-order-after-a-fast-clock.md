# N910. History is out of order after a fast clock

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A train whose clock was five minutes fast opened a defect, and a depot closed it. The history had the closing first.

## Cause

An entry is placed by its stamp. While a stamp from far ahead is held, each write follows only its own record, and an entry's record is always new.

## Mend

An entry is stamped as a write to the record that it describes, and the write takes the next stamp. That alone failed after a delete, since a deleted record forgets its stamps. So an entry also follows the last one in its history. One seek says whether there is any beyond the record's stamp, and a bisection then finds it.

## Test

`HistoryOrderTest`.

## Cost

One seek for each entry while a stamp from far ahead is held, and 63 more for the first write after such a record was deleted.

## What is left

Entries that are already out of order stay so. A blind write follows its record, but does not search its history.
