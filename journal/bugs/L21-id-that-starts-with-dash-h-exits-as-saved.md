# L21. A write to an id that starts with `-h` exits with 0, and saves nothing

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. `tideline put defects -hK3x9 JSON` printed the help and exited with 0. One random base64url id in 4,096 starts so.

## Cause

The parser took the id for several short options in one word, of which the first asks for help, and then passed over the rest.

## Mend

Short options can no longer be run together; `-h` is the only one. Such an id is refused with 2, like any other that starts with a dash, unless it comes after `--`.
`-h` and `--help` themselves still print the help. But if the command also has operands, as in `delete defects -h`, it says that nothing was done, and exits with 2.

## Test

`CommandLineIT.anIdThatStartsLike…` failed without the mend. The tester's script passes.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester tried sixteen ids that look like options. `-h=` and `-h=true` still exited with 0. They now exit with 2, and are in the test. So are `-h` and `--help`, for which it failed without their mend. A third tester tried that, and found nothing.

## Cost

`tideline put defects --help` exits with 2.
