package tideline.store.snapshot.prepared;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Thresholds;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.store.api.PreparedSnapshot;
import tideline.store.api.SnapshotChunk;
import tideline.store.snapshot.ChunkFrame;
import tideline.store.snapshot.ChunkFrame.Kind;
import tideline.store.snapshot.install.ShardMerger;
import tideline.store.snapshot.write.SnapshotScanner;

/** Those bands of a catalog that one receiver needs, numbered as the chunks of a snapshot. */
final class BandSelection implements PreparedSnapshot {
    private static final int MAX_INLINE_BYTES = Thresholds.of(128 << 10, 200);

    private sealed interface Payload {}

    private record Inline(Kind kind, byte[] bytes, byte @Nullable [] completeBefore) implements Payload {}

    private record Stored(PageExtent extent) implements Payload {}

    /** Part of a page that has rows outside the receiver's ranges. */
    private record Cut(CutPage page, int part) implements Payload {}

    private final PreparedCatalog catalog;
    private final WantedBands wanted;
    private final Function<PageExtent, byte[]> files;
    private final Consumer<BandSelection> onClose;
    private final long id;
    private final List<Payload> payloads = new ArrayList<>();

    /** By the number of their first chunk. */
    private final NavigableMap<Integer, CutPage> cutPages = new TreeMap<>();

    private BandSelection(
            long id,
            PreparedCatalog catalog,
            WantedBands wanted,
            Function<PageExtent, byte[]> files,
            Consumer<BandSelection> onClose) {
        this.id = id;
        this.wanted = wanted;
        this.catalog = catalog;
        this.files = files;
        this.onClose = onClose;
    }

    /** Empty if the shards do not reach back to the base, or hold nothing beyond it. */
    static Optional<BandSelection> select(
            long id,
            PreparedCatalog catalog,
            WantedBands wanted,
            Function<PageExtent, byte[]> files,
            Consumer<BandSelection> onClose) {
        CausalContext base = wanted.base();
        Map<Long, Long> counts = new HashMap<>();
        Function<BandCheckpoint, Long> missing =
                checkpoint -> counts.computeIfAbsent(checkpoint.number(), _ -> base.countMissing(checkpoint.map()));
        List<Shard> shards = catalog.shards().stream().filter(wanted::needs).toList();
        if (missing.apply(catalog.through()) == 0
                || shards.stream().anyMatch(shard -> missing.apply(shard.floor()) > 0)) {
            return Optional.empty();
        }
        BandSelection chunks = new BandSelection(id, catalog, wanted, files, onClose);
        SnapshotScanner.writeOpening(
                catalog.through().map(), catalog.highestStamp(), base, wanted.ranges(), chunks::addInline);
        Set<Long> mapsSent = new HashSet<>();
        for (Shard shard : shards) {
            // Each band is judged alone, so one old write that the base lacks does not cost all the bands since.
            shard.bands().stream()
                    .filter(band -> missing.apply(band.through()) > missing.apply(band.after()))
                    .forEach(band -> chunks.add(shard, band, mapsSent));
            chunks.payloads.add(
                    new Inline(Kind.SHARD_END, new byte[0], shard.range().until()));
        }
        chunks.addInline(Kind.END, new byte[0]);
        return Optional.of(chunks);
    }

    @Override
    public ClockMap map() {
        return catalog.through().map();
    }

    @Override
    public long sizeBytes() {
        long total = 0;
        for (int number = 0; number < payloads.size(); number++) {
            total += ChunkFrame.overheadBytes(number)
                    + switch (payloads.get(number)) {
                        case Inline inline -> inline.bytes().length;
                        case Stored(PageExtent extent) -> extent.sizeBytes();
                        // As it is stored, since only cutting it would tell.
                        case Cut(CutPage page, int part) ->
                            page.extents().get(part).sizeBytes();
                    };
        }
        return total;
    }

    @Override
    public int chunks() {
        return payloads.size();
    }

    @Override
    public SnapshotChunk read(int number) {
        return switch (payloads.get(number)) {
            case Inline(Kind kind, byte[] bytes, var completeBefore) ->
                new SnapshotChunk(new ChunkFrame(kind, id, number, bytes).toBytes(), completeBefore);
            case Stored(PageExtent extent) -> chunkOf(extent, number, files.apply(extent));
            case Cut(CutPage page, int part) -> chunkOf(page.extents().get(part), number, page.part(part));
        };
    }

    @Override
    public List<Runnable> workAfter(int number, int most) {
        return cutPages.tailMap(number, false).values().stream()
                .limit(most)
                .filter(CutPage::claim)
                .<Runnable>map(page -> page::cutAhead)
                .toList();
    }

    @Override
    public void close() {
        onClose.accept(this);
    }

    /** What must stay on disk while this is open. */
    PreparedCatalog catalog() {
        return catalog;
    }

    private SnapshotChunk chunkOf(PageExtent extent, int number, byte[] payload) {
        Kind kind = extent.endsPage() ? Kind.SHARD_PAGE : Kind.PART;
        return new SnapshotChunk(new ChunkFrame(kind, id, number, payload).toBytes(), null);
    }

    private void add(Shard shard, Band band, Set<Long> mapsSent) {
        BandCheckpoint packedAt = band.packedAt();
        if (mapsSent.add(packedAt.number())) {
            addInline(Kind.PAGE_MAP, ShardMerger.pageMapPayload(packedAt.number(), packedAt.map()));
        }
        if (!wanted.divides(shard)) {
            band.extents().forEach(extent -> payloads.add(new Stored(extent)));
            return;
        }
        for (CutPage page : CutPage.allOf(shard, band, wanted, files)) {
            cutPages.put(payloads.size(), page);
            for (int part = 0; part < page.extents().size(); part++) {
                payloads.add(new Cut(page, part));
            }
        }
    }

    private void addInline(Kind kind, byte[] bytes) {
        int from = 0;
        for (; bytes.length - from > MAX_INLINE_BYTES; from += MAX_INLINE_BYTES) {
            payloads.add(new Inline(Kind.PART, Arrays.copyOfRange(bytes, from, from + MAX_INLINE_BYTES), null));
        }
        payloads.add(new Inline(kind, Arrays.copyOfRange(bytes, from, bytes.length), null));
    }
}
