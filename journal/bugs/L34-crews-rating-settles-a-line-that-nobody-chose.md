# L34. A crew's rating settles a line that nobody chose

Status: mended

Found by: the tester of the clients and the API.

Scripts: `crew-rating-settles-a-line-that-nobody-chose`

## How it showed

The office moved a defect to line 7 and rated it 5, in one write, while a crew in a tunnel rated it 3. The page asked which rating was right, and which line. The crew chose the office's rating, and that erased line 7 everywhere.

## Cause

The page puts the line into every patch, so that a defect which is deleted meanwhile comes back on its list. `resolves` holds for every field of a write, so the tag that was named for the rating settled the line too.

## Mend

The patch leaves the line out while its values differ.

## Test

`CrewPageIT.choosingARatingDoesNotChooseALine` failed without the mend. The script passes.

## Attack

A tester drove the real page in Chromium, on 80 defects with random concurrent patches by three replicas. 75 ratings, fixes and choices, 37 of them beside a disputed line, each settled only its own fields.

## Cost

If a defect whose line is in dispute is rated, and deleted elsewhere at the same time, it comes back with no line, and so on no line's list.
