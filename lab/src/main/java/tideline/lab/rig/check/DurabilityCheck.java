package tideline.lab.rig.check;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Saved;
import tideline.lab.rig.history.Entry.Scanned;
import tideline.lab.rig.history.History;
import tideline.lab.rig.history.Probes;
import tideline.lab.rig.scenario.Layout;

/** Promise 1: a saved write survives its replica's crash, and once a peer has it, it is never lost. */
final class DurabilityCheck {
    private final History history;
    private final FaultPeriods faults;
    private final Layout layout;
    private final Set<String> survivors;
    private final Map<String, List<Scanned>> scansOfWriter;

    DurabilityCheck(History history, FaultPeriods faults) {
        this.history = history;
        this.faults = faults;
        this.layout = history.scenario().layout();
        this.survivors = new HashSet<>(history.scenario().survivors());
        this.scansOfWriter = history.all(Scanned.class).collect(groupingBy(Scanned::writer));
    }

    /** A restarted replica is scanned at once, before a peer has had much time to cover for it. */
    Finding writersKeepWhatTheySaved() {
        FindingBuilder finding =
                new FindingBuilder(1, "A replica shows every write that it has acknowledged, also after a crash");
        history.all(Scanned.class)
                .filter(scan -> scan.who().equals(scan.writer()))
                .forEach(scan -> {
                    long diskSince = faults.diskLosses(scan.who())
                            .filter(at -> at <= scan.until())
                            .reduce(-FaultPeriods.NEVER, Math::max);
                    Probes saved = Probes.of(history.of(scan.who(), Saved.class).stream()
                            .filter(write -> write.at() > diskSince && write.until() < scan.at())
                            .mapToInt(Saved::probe));
                    Probes lost = saved.without(scan.probes());
                    finding.check(lost.isEmpty(), scan, () -> "lacks its own acknowledged probes " + lost);
                });
        return finding.finding();
    }

    Finding readersKeepWhatTheyShowed() {
        FindingBuilder finding =
                new FindingBuilder(1, "A write that a replica has shown stays, unless its disk is destroyed");
        for (String reader : layout.replicas()) {
            Map<String, Scanned> lastScanOf = new HashMap<>();
            for (Scanned scan : history.of(reader, Scanned.class)) {
                Scanned before = lastScanOf.put(scan.writer(), scan);
                if (before != null && !faults.lostDiskBetween(reader, before.at(), scan.until())) {
                    Probes gone = before.probes().without(scan.probes());
                    finding.check(gone.isEmpty(), scan, () -> "no longer shows " + scan.writer() + "'s probes " + gone);
                }
            }
            List<Glanced> glances = history.of(reader, Glanced.class);
            for (int i = 1; i < glances.size(); i++) {
                Glanced before = glances.get(i - 1);
                Glanced glance = glances.get(i);
                if (!faults.lostDiskBetween(reader, before.at(), glance.until())) {
                    finding.check(
                            showsAllOf(glance, before),
                            glance,
                            () -> "beacons went back from " + before.beacons() + " to " + glance.beacons());
                }
            }
        }
        return finding.finding();
    }

    /** A write may be lost only along with every disk that is known to have held it. */
    Finding nothingSafeIsLost() {
        FindingBuilder finding =
                new FindingBuilder(1, "The final data has every write that reached a disk which was not destroyed");
        for (String writer : layout.replicas()) {
            List<Scanned> scans = scansOfWriter.getOrDefault(writer, List.of());
            Optional<Scanned> last = scans.stream().filter(Scanned::last).findFirst();
            finding.check(last.isPresent(), () -> writer + "'s probes were never read in the final data");
            last.ifPresent(scan -> checkKept(writer, scans, scan.probes(), finding));
        }
        return finding.finding();
    }

    static boolean showsAllOf(Glanced glance, Glanced other) {
        return IntStream.range(0, glance.beacons().size())
                .allMatch(i -> glance.beacons().get(i) >= other.beacons().get(i));
    }

    private void checkKept(String writer, List<Scanned> scans, Probes kept, FindingBuilder finding) {
        for (Saved saved : history.of(writer, Saved.class)) {
            if (keptItsDisk(writer, saved) || (saved.onPeer() && allPeersKeptTheirDisks(saved))) {
                finding.check(kept.has(saved.probe()), saved, () -> "acknowledged probe " + saved.probe() + " is lost");
            }
        }
        for (Scanned scan : scans) {
            if (keptItsDisk(scan.who(), scan)) {
                Probes lost = scan.probes().without(kept);
                finding.check(lost.isEmpty(), scan, () -> "showed " + writer + "'s probes " + lost + ", now lost");
            }
        }
    }

    private boolean keptItsDisk(String replica, Entry since) {
        return survivors.contains(replica) && !faults.lostDiskBetween(replica, since.at(), FaultPeriods.NEVER);
    }

    /** The answer does not say which peer has the write. */
    private boolean allPeersKeptTheirDisks(Saved saved) {
        return layout.replicas().stream()
                .filter(other -> layout.peersOf(other).contains(saved.who())
                        || layout.peersOf(saved.who()).contains(other)
                        || layout.neighboursOf(saved.who()).contains(other))
                .allMatch(peer -> keptItsDisk(peer, saved));
    }
}
