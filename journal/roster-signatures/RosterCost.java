package tideline.server.certs;
import java.nio.file.*; import java.time.*; import java.util.*;
import tideline.base.bytes.*; import tideline.clock.*; import tideline.sync.commit.TrackedMap;
import tideline.sync.host.*; import tideline.sync.model.Role; import tideline.sync.roster.*; import tideline.sync.wire.*;
/** What a roster of real signatures costs. */
public class RosterCost {
    static long t;
    static void lap(String what) { long now = java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); System.out.printf("%s: %.1f ms%n", what, (now - t) / 1e6); t = now; }
    public static void main(String[] a) throws Exception {
        int n = Integer.parseInt(a[1]);
        var authority = CertificateAuthority.create(Files.createTempDirectory(Path.of(a[0]), "ca").resolve("fleet"), "fleet");
        List<Listing> all = new ArrayList<>(); RosterSignatures key = null;
        for (int i = 0; i < n; i++) {
            String name = "train-" + i;
            Signatures s = new Credentials(authority.issue(name, List.of(), Duration.ofDays(1)), name).signatures();
            key = new RosterSignatures(() -> s);
            all.add(Listing.of(name, key.sign(name, new Member(Role.TRAIN, new Random().nextLong(), 1, 1_800_000_000_000L, 0, true, i == 0, false, false, 1, "x".repeat(48), List.of("depot-1"),
                List.of(new DialledAddress("depot-1:7500", false, "depot-1"), new DialledAddress("depot-2:7500", false, "depot-2"), DialledAddress.LOCAL_NETWORK), SignatureBytes.NONE))));
        }
        var out = new ByteWriter(); new FieldWriter(out).groups(1, all, Listing::writeTo);
        lap("issue; " + out.size() + " bytes, signature " + all.get(0).disks().get(0).signature().bytes().length);
        var roster = new Roster(Revocations.NONE, key, all); lap("merge from a depot");
        var other = new Roster(Revocations.NONE, key, List.of()); var news = new TrainsNews(other, "depot-1", "x");
        all.forEach(l -> news.credible(l, true).ifPresent(other::merge)); lap("verify from a train " + other.all().equals(roster.all()));
        var calls = new RollCalls(roster, new TrackedMap(new Lineage(), () -> ClockMap.EMPTY), List.of());
        for (int i = 0; i < 100; i++) calls.unanswered("train-0", 1); lap("100 reviews of a call that asks all");
        for (int i = 0; i < 100; i++) roster.differingFrom(other.digest()); lap("100 links");
        for (int i = 0; i < 100; i++) roster.members(); lap("100 members()");
    }
}
