package tideline.lab.rig.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry.Followed;
import tideline.lab.rig.history.Entry.Saved;
import tideline.lab.rig.history.Entry.Scanned;
import tideline.lab.rig.history.History;
import tideline.lab.rig.history.Probes;

/** Promise 2: each writer's writes appear in order and without holes, each under a tag of its own. */
final class WriteOrderCheck {
    private final History history;
    private final FaultPeriods faults;

    WriteOrderCheck(History history, FaultPeriods faults) {
        this.history = history;
        this.faults = faults;
    }

    Finding noHoles() {
        FindingBuilder finding = new FindingBuilder(2, "No read shows a write without all earlier ones of its writer");
        history.all(Scanned.class).collect(groupingBy(Scanned::writer)).forEach((writer, scans) -> {
            Collection<Probes> sequences = sequences(writer, scans);
            for (Scanned scan : scans) {
                for (Probes sequence : sequences) {
                    Probes holes = sequence.skippedBy(scan.probes());
                    finding.check(
                            holes.isEmpty(),
                            scan,
                            () -> "shows " + writer + "'s probes " + scan.probes() + " without " + holes);
                }
            }
        });
        return finding.finding();
    }

    Finding noTagIsGivenTwice() {
        FindingBuilder finding = new FindingBuilder(2, "No tag is given to two writes, and a clock's ticks only rise");
        Map<String, Saved> lastOnClock = new HashMap<>();
        history.all(Saved.class).sorted(Comparator.comparingLong(Saved::at)).forEach(saved -> {
            Saved before = lastOnClock.put(saved.clock(), saved);
            if (before != null) {
                finding.check(
                        saved.firstTick() > before.lastTick(),
                        saved,
                        () -> "got tick %d of %s after tick %d"
                                .formatted(saved.firstTick(), saved.clock(), before.lastTick()));
            }
        });
        return finding.finding();
    }

    Finding eachWriteArrivesOnce() {
        FindingBuilder finding = new FindingBuilder(
                3, "The change feed has every tick once and in order, except where it reports a gap");
        history.all(Followed.class).forEach(stretch -> {
            finding.passed(stretch.changes() - 1);
            finding.check(stretch.lapse() == null, stretch, () -> String.valueOf(stretch.lapse()));
        });
        return finding.finding();
    }

    /**
     * The probes that are known to exist, split at each loss of the writer's disk: what it writes after one need not
     * follow what it has forgotten. An unacknowledged probe exists if anyone has seen it.
     */
    private Collection<Probes> sequences(String writer, List<Scanned> scans) {
        Map<Integer, Long> diskOfProbe = history.of(writer, Saved.class).stream()
                .collect(toMap(Saved::probe, saved -> diskAt(writer, saved.at())));
        long every = history.scenario().watch().probeEveryMillis();
        Probes.of(scans.stream().flatMapToInt(scan -> scan.probes().stream())).stream()
                .filter(probe -> !faults.lostDiskBetween(writer, probe * every, (probe + 1) * every))
                .forEach(probe -> diskOfProbe.putIfAbsent(probe, diskAt(writer, probe * every)));
        return diskOfProbe.keySet().stream().collect(groupingBy(diskOfProbe::get)).values().stream()
                .map(probes -> Probes.of(probes.stream().mapToInt(Integer::intValue)))
                .toList();
    }

    private long diskAt(String writer, long time) {
        return faults.diskLosses(writer).filter(at -> at <= time).count();
    }
}
