# W25. A pattern whose alternatives begin with one letter in two ways finds the wrong records

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. With no fault at all, the `$regex` `D[0-9]+|[Dd]efect` missed "defect", and `[Dd]efect|D[0-9]+` also found "d12".

## Cause

RE2/J 1.8, its latest release, reads `[Dd]` as a `D` that ignores case. When it draws a common start out of two alternatives, it compares the letters and not that flag, so one alternative gets the other's.

## Mend

`RegexAlternatives` puts an empty group after each bar between alternatives, and the library then draws nothing out. That is done only in a pattern that has a class or `(?`, since nothing else can mix the two kinds of letter.
The pattern is first compiled as it was given, so a faulty one is refused as before.

## Test

`RegexTest.alternativesThatBeginAlike…` failed on four of its seven patterns without the mend. The tester's script passes.
Of 200,000 random patterns, 153 disagreed with `java.util.regex` before, and none after. Those had no anchors inside groups, where the two libraries differ anyway. In 185,000 random strings of brackets, escapes and bars, just the bars between alternatives were changed.

## Attack

The tester compared 16,000 random patterns, which mixed both kinds of letter with quoted bars and bars in classes, with Python's `re`. All agreed, where 2 of 7,264 had not at 85565ec.

A second tester compared 12,000 more on a real replica, half of them with no class and no `(?`. All agreed.

## Cost

Such a pattern has more steps, so one that was near `regex_size` may now get 400, and a long list of alternatives is matched more slowly. That was not measured.
