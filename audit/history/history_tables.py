"""Which records lie in the part of a table that check-history has damaged."""
import subprocess
import tempfile
from pathlib import Path

from fleet import HOME
from history_clients import EVERYTHING, LAST
from stand_ins import java_tool


def unreadable_keys(sound, damaged):
    """Given a table's bytes before and after: from the last key that can be read before the damage to the first behind it.
    If the damage is to no row, but to the table's filter say, then all its rows count as damaged."""
    lib = HOME / "cli" / "target" / "lib"
    with tempfile.TemporaryDirectory() as folder:
        files = [Path(folder, name) for name in ("sound.sst", "damaged.sst")]
        for file, data in zip(files, (sound, damaged)):
            file.write_bytes(data)
        lines = subprocess.run([java_tool("java"), "-XX:TieredStopAtLevel=1", f"-Djava.library.path={lib}/native", "-cp", lib / "rocksdbjni.jar",
                                Path(__file__).with_name("UnreadableKeys.java"), *files], capture_output=True, text=True).stdout.splitlines()
    if not lines:  # it had been damaged before
        return EVERYTHING
    bad = [i for i, line in enumerate(lines) if line[0] == "-"] or range(len(lines))
    low, high = lines[bad[0] - 1][1:] if bad[0] else "", lines[min(bad[-1] + 1, len(lines) - 1)][1:]
    return [low, high if low else max(high, "big/" + LAST)]  # the chunks of large records come before all rows
