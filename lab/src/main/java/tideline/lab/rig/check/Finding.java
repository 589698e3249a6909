package tideline.lab.rig.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import tideline.lab.rig.history.Entry;

/**
 * How one claim fared.
 *
 * @param checked how many observations were held against it; a claim with none was not put to the test
 * @param examples the first few violations
 */
public record Finding(int promise, String claim, long checked, long violations, List<String> examples) {
    private static final int MAX_EXAMPLES = 5;

    /** Counts the observations for one claim. */
    static final class FindingBuilder {
        private final int promise;
        private final String claim;
        private final List<String> examples = new ArrayList<>();
        private long checked;
        private long violations;

        FindingBuilder(int promise, String claim) {
            this.promise = promise;
            this.claim = claim;
        }

        void check(boolean holds, Entry where, Supplier<String> complaint) {
            check(
                    holds,
                    () -> String.format(
                            Locale.ROOT, "%s at %.2f s: %s", where.who(), where.at() / 1e3, complaint.get()));
        }

        void check(boolean holds, Supplier<String> complaint) {
            checked++;
            if (!holds && ++violations <= MAX_EXAMPLES) {
                examples.add(complaint.get());
            }
        }

        void passed(long observations) {
            checked += observations;
        }

        Finding finding() {
            return new Finding(promise, claim, checked, violations, List.copyOf(examples));
        }
    }
}
