package tideline.store.snapshot.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.store.api.PreparedSnapshot;

/** The catalog that snapshots are cut from, the snapshots that are open, and any damage that they found. Thread-safe. */
final class PublishedCatalog {
    private final PageFiles files;
    private final Runnable onDamage;
    private final Set<BandSelection> open = new HashSet<>();
    private final Set<PageExtent> damaged = new HashSet<>();
    private @Nullable PreparedCatalog catalog;

    PublishedCatalog(PageFiles files, Runnable onDamage) {
        this.files = files;
        this.onDamage = onDamage;
    }

    synchronized @Nullable PreparedCatalog get() {
        return catalog;
    }

    synchronized void set(@Nullable PreparedCatalog next) {
        catalog = next;
        forgetRepairedDamage();
    }

    /** With shards that were just read from the store in place of others. */
    synchronized void replace(List<Shard> old, List<Shard> scanned) {
        if (catalog != null) {
            set(catalog.replacing(old, scanned));
        }
    }

    synchronized Optional<PreparedSnapshot> open(long id, WantedBands wanted) {
        if (catalog == null || hasDamage()) {
            return Optional.empty();
        }
        Optional<BandSelection> chunks = BandSelection.select(id, catalog, wanted, this::read, this::close);
        chunks.ifPresent(open::add);
        return chunks.map(PreparedSnapshot.class::cast);
    }

    synchronized boolean hasDamage() {
        return !damaged.isEmpty();
    }

    synchronized boolean isDamaged(Shard shard) {
        return hasDamage() && shard.extents().anyMatch(damaged::contains);
    }

    /** Reads every page, since damage seldom comes alone, and each piece that a reader finds costs it a transfer. */
    void findAllDamage() {
        noteDamage(Stream.ofNullable(get())
                .flatMap(PreparedCatalog::extents)
                .filter(extent -> !files.isSound(extent))
                .toList());
    }

    long fileBytes() {
        return files.sizeBytes();
    }

    /** Not while any file is being written. */
    void deleteUnusedFiles() {
        files.deleteAllBut(catalogsInUse().stream().flatMap(PreparedCatalog::extents));
    }

    private synchronized List<PreparedCatalog> catalogsInUse() {
        return Stream.concat(Stream.ofNullable(catalog), open.stream().map(BandSelection::catalog))
                .toList();
    }

    private byte[] read(PageExtent extent) {
        try {
            return files.read(extent);
        } catch (IOException e) {
            noteDamage(List.of(extent));
            onDamage.run();
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void close(BandSelection chunks) {
        open.remove(chunks);
    }

    private synchronized void noteDamage(List<PageExtent> extents) {
        damaged.addAll(extents);
        forgetRepairedDamage();
    }

    private void forgetRepairedDamage() {
        if (hasDamage()) {
            damaged.retainAll(
                    Stream.ofNullable(catalog).flatMap(PreparedCatalog::extents).collect(Collectors.toSet()));
        }
    }
}
