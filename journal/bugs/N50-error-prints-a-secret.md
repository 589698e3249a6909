# N50. An error prints a secret if the file of tokens is given as `--config`

Status: mended

Found by: a model that tested d8a37b6d.

`ConfigFile` quoted any line that was not `flag = value`. It now gives the line's number. That alone was not enough: a Base64 secret ends in `=`, and so was quoted as a flag with no value. A flag must now be one word before it is quoted, and in lower case if it has no value, since a tester saw that a secret can stand alone on its line.

`ConfigFileTest` shows it. The fix costs nothing.
