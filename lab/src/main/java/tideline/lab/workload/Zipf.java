package tideline.lab.workload;

import java.util.random.RandomGenerator;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** A Zipf distribution that many threads can share, each with its own source of randomness. */
final class Zipf {
    private final RejectionInversionZipfSampler constants;

    Zipf(int ranks, double theta) {
        constants = new RejectionInversionZipfSampler(() -> 0, ranks, theta);
    }

    /** Rank 0 is the most likely. */
    int draw(RandomGenerator random) {
        UniformRandomProvider source = random::nextLong;
        return constants.withUniformRandomProvider(source).sample() - 1;
    }
}
