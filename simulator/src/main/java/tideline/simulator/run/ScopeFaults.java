package tideline.simulator.run;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tideline.record.range.RangeSet;
import tideline.simulator.model.Ledger;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;

/** Changes the scopes of a fleet's scoped trains at random, while they run and by their flags. Some hold a grant. */
final class ScopeFaults {
    /** All that clients write to, since a replica's API would refuse anything else. */
    private static final RangeSet GRANT =
            RangeSet.parse(List.of("defects", "photos", "stock", Ledger.FORKED_COLLECTION));

    private final Fleet fleet;
    private final RandomGenerator random;
    private final Supplier<RangeSet> anyScope;

    ScopeFaults(Fleet fleet, Supplier<RangeSet> anyScope) {
        this.fleet = fleet;
        this.random = fleet.random();
        this.anyScope = anyScope;
    }

    void runUntilStopOf(Nemesis nemesis) {
        for (Machine train : fleet.machines()) {
            if (train.settings().scope().isAll()) {
                continue;
            }
            if (fleet.hasCertificates() && random.nextInt(3) == 0) {
                train.grant(GRANT);
            }
            if (random.nextInt(3) > 0) {
                changeLater(train, nemesis, random.nextBoolean() ? 5_000 : 40_000);
            }
        }
    }

    private void changeLater(Machine train, Nemesis nemesis, int longestGapMillis) {
        nemesis.later(random.nextInt(longestGapMillis), () -> {
            changeLater(train, nemesis, longestGapMillis);
            if (!train.isUp()) {
                return;
            }
            RangeSet wanted = random.nextInt(5) == 0 ? RangeSet.ALL : anyScope.get();
            boolean byFlags = random.nextInt(4) == 0;
            fleet.tell(() -> "CHANGE_SCOPE %s to %s%s".formatted(train, wanted, byFlags ? ", by its flags" : ""));
            if (byFlags) {
                train.restartWith(train.settings().withScope(wanted));
            } else {
                train.loop().run(() -> train.replica().changeScope(wanted, _ -> {}));
            }
        });
    }
}
