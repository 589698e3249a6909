package tideline.lab.workload;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import tideline.record.Edit;

/**
 * The railway workload: readings of track assets, and defects that crews log, amend and delete.
 *
 * <p>Immutable and thread-safe. All that it makes follows from the seed.
 */
public final class Workload {
    public static final int WRITERS = 2_400;
    public static final int WRITES_PER_SECOND = 30_000;
    public static final int LINES = 400;
    public static final int DEFAULT_ASSETS = 10_000_000;

    /** A prime above any count of ids, so that multiplying by it permutes them. */
    private static final long SCRAMBLER = 2_654_435_761L;

    private static final double THETA = 0.99;

    private final RecordShape shape;
    private final int assets;
    private final long seed;
    private final Bodies bodies;
    private final Zipf assetRanks;
    private final Zipf defectRanks;

    public Workload(long seed, int assets) {
        this(seed, assets, RecordShape.RAILWAY);
    }

    public Workload(long seed, int assets, RecordShape shape) {
        this.shape = shape;
        this.assets = assets;
        this.seed = seed;
        this.bodies = new Bodies(shape, assets, seed);
        this.assetRanks = new Zipf(assets, THETA);
        this.defectRanks = new Zipf(defects(), THETA);
    }

    /** The part of all writes that one of so many writers makes. Every tenth is busy, and those make half. */
    public static double shareOf(int writer, int writers) {
        int busy = Math.ceilDiv(writers, 10);
        return writers == 1 ? 1 : 0.5 / (writer % 10 == 0 ? busy : writers - busy);
    }

    /** Draws who writes next, in the proportions of {@link #shareOf}. */
    static int drawWriter(RandomGenerator random, int writers) {
        int busy = Math.ceilDiv(writers, 10);
        if (writers == 1 || random.nextBoolean()) {
            return 10 * random.nextInt(busy);
        }
        int quiet = random.nextInt(writers - busy);
        return quiet + quiet / 9 + 1;
    }

    /** A writer at the start of its own stretch of track. Cheap enough to have thousands. */
    public Writer writer(int index) {
        return new Writer(this, random(index));
    }

    /** The put that loads an asset before the fleet starts. */
    public Edit preloaded(int asset, long wallMillis) {
        return bodies.asset(asset, random(-1L - asset), wallMillis);
    }

    /** The put of a defect that was logged at some time in the year before. */
    Edit preloadedDefect(int defect, long wallMillis) {
        RandomGenerator random = random(-1L - defect);
        long loggedMillis = wallMillis - random.nextLong(Duration.ofDays(365).toMillis());
        return bodies.edit(new CrewAction(CrewAction.Kind.PUT_DEFECT, defect), random, loggedMillis);
    }

    /** The id of the asset that is written most. */
    public String hottestAsset() {
        return bodies.assetId(scramble(0, assets));
    }

    /** The first and last ids of a random stretch that holds about so many defects, or all that there are. */
    public List<String> stretchOfDefectIds(int count) {
        int stretches = Math.ceilDiv(defects(), count);
        List<String> cuts = RandomGenerator.getDefault()
                .ints(100L * stretches + 1, 0, defects())
                .mapToObj(bodies::defectId)
                .sorted()
                .toList();
        int first = 100 * RandomGenerator.getDefault().nextInt(stretches);
        return List.of(cuts.get(first), cuts.get(first + 100));
    }

    public String hottestDefect() {
        return bodies.defectId(scramble(0, defects()));
    }

    public RecordShape shape() {
        return shape;
    }

    public long seed() {
        return seed;
    }

    public int assets() {
        return assets;
    }

    public int defects() {
        return Math.max(1, assets / 4);
    }

    Bodies bodies() {
        return bodies;
    }

    int popularAsset(RandomGenerator random) {
        return scramble(assetRanks.draw(random), assets);
    }

    int popularDefect(RandomGenerator random) {
        return scramble(defectRanks.draw(random), defects());
    }

    /** One of many independent streams. */
    SplittableRandom random(long stream) {
        return new SplittableRandom(new SplittableRandom(seed + stream).nextLong());
    }

    private int scramble(int rank, int count) {
        return (int) ((rank * SCRAMBLER + (seed >>> 32)) % count);
    }
}
