package tideline.lab.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.record.Edit;
import tideline.record.range.RangeSet;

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

    private static final int STRETCHES = 20;

    /** @param shareOfWrites from 0 to 1 */
    public record Scope(RangeSet ranges, double shareOfWrites) {
        public static final Scope FULL = new Scope(RangeSet.ALL, 1);

        /** The targets for scoped trains hold for scopes with at most this share of the writes. */
        public static final double MOST_USUAL_SHARE = 0.06;
    }

    private final RecordShape shape;
    private final long seed;
    private final Bodies bodies;
    private final IdSpace assets;
    private final IdSpace defects;
    private final @Nullable LineTraffic lines;

    public Workload(long seed, int assets) {
        this(seed, assets, RecordShape.RAILWAY);
    }

    public Workload(long seed, int assets, RecordShape shape) {
        if (shape == RecordShape.LINES && assets < 4 * LINES) {
            throw new IllegalArgumentException("the shape with lines needs at least " + 4 * LINES + " assets");
        }
        this.shape = shape;
        this.assets = new IdSpace(assets, seed);
        this.defects = new IdSpace(Math.max(1, assets / 4), seed);
        this.seed = seed;
        this.bodies = new Bodies(shape, this.assets, defects, seed);
        this.lines = shape == RecordShape.LINES ? new LineTraffic(new Random(seed)) : null;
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
        RandomGenerator random = random(index);
        if (lines == null) {
            return new Writer(
                    bodies,
                    random,
                    new TrackWalk.Anywhere(assets, random),
                    new TrackWalk.Anywhere(defects, random),
                    null);
        }
        LineTraffic.Region region = lines.drawRegion(random);
        return new Writer(
                bodies,
                random,
                new TrackWalk.Regional(assets, region, random),
                new TrackWalk.Regional(defects, region, random),
                region);
    }

    /** The scope of a writer's train: its region's assets and defects, and all alerts. Only for the shape with lines. */
    public Scope scopeOf(int writer) {
        LineTraffic.Region region = Objects.requireNonNull(lines).drawRegion(random(writer));
        Stream<String> ofLines = region.lines()
                .boxed()
                .flatMap(line ->
                        Stream.of("assets/A%03d", "defects/D%03d").map(form -> String.format(Locale.ROOT, form, line)));
        return new Scope(
                RangeSet.parse(Stream.concat(ofLines, Stream.of("alerts")).toList()), region.shareOfWrites());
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
        return bodies.assetId(hottestOf(assets));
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

    /** About this share of the assets and defects, in evenly spaced stretches. Only for shapes whose ids are numbers. */
    public RangeSet stretches(double share) {
        List<String> ranges = new ArrayList<>();
        for (int i = 0; i < STRETCHES; i++) {
            double from = (double) i / STRETCHES;
            double to = (i + share) / STRETCHES;
            ranges.add(
                    "assets/" + bodies.assetId((int) (from * assets())) + ".." + bodies.assetId((int) (to * assets())));
            ranges.add("defects/" + bodies.defectId((int) (from * defects())) + ".."
                    + bodies.defectId((int) (to * defects())));
        }
        return RangeSet.parse(ranges);
    }

    public String hottestDefect() {
        return bodies.defectId(hottestOf(defects));
    }

    public RecordShape shape() {
        return shape;
    }

    public long seed() {
        return seed;
    }

    public int assets() {
        return assets.count();
    }

    public int defects() {
        return defects.count();
    }

    Bodies bodies() {
        return bodies;
    }

    /** One of many independent streams. */
    SplittableRandom random(long stream) {
        return new SplittableRandom(new SplittableRandom(seed + stream).nextLong());
    }

    private int hottestOf(IdSpace ids) {
        return lines == null ? ids.hottest() : ids.hottestOn(lines.firstBusyLine());
    }
}
