# W32. The status page says that no record has a conflict, while fifty have

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. With 51 conflicts, a person settled the one on the second page. The page then said "No record has a conflict.", and offered no other page.

## Cause

It said that of any empty page, and not only of the first.

## Mend

When a later page is empty, it shows the first again.

## Test

`PageIT.settlingAllOfALaterPage…` failed without the mend. The tester's script passes.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester settled 103 conflicts from the last page back, with empty pages between. The page said that none was left only when none was.

## Cost

None.
