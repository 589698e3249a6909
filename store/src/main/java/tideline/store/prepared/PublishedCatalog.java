package tideline.store.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.clock.Coverage;
import tideline.store.PreparedSnapshot;

/** The catalog that snapshots are cut from, the snapshots that are open, and any damage that they found. Thread-safe. */
final class PublishedCatalog {
    private final PageFiles files;
    private final Runnable onDamage;
    private final Set<BandSelection> open = new HashSet<>();
    private final Set<Extent> damaged = new HashSet<>();
    private @Nullable Catalog catalog;

    PublishedCatalog(PageFiles files, Runnable onDamage) {
        this.files = files;
        this.onDamage = onDamage;
    }

    synchronized @Nullable Catalog get() {
        return catalog;
    }

    synchronized void set(@Nullable Catalog next) {
        catalog = next;
        forgetMendedDamage();
    }

    /** With shards that were just read from the store in place of others. */
    synchronized void replace(List<Shard> old, List<Shard> scanned) {
        if (catalog != null) {
            set(catalog.replacing(old, scanned));
        }
    }

    synchronized Optional<PreparedSnapshot> open(long id, Coverage base, byte[] fromKey) {
        if (catalog == null || hasDamage()) {
            return Optional.empty();
        }
        Optional<BandSelection> chunks = BandSelection.select(id, catalog, base, fromKey, this::read, this::close);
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
                .flatMap(Catalog::extents)
                .filter(extent -> !files.isSound(extent))
                .toList());
    }

    long fileBytes() {
        return files.sizeBytes();
    }

    /** Not while any file is being written. */
    void deleteUnusedFiles() {
        files.deleteAllBut(catalogsInUse().stream().flatMap(Catalog::extents));
    }

    private synchronized List<Catalog> catalogsInUse() {
        return Stream.concat(Stream.ofNullable(catalog), open.stream().map(BandSelection::catalog))
                .toList();
    }

    private byte[] read(Extent extent) {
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

    private synchronized void noteDamage(List<Extent> extents) {
        damaged.addAll(extents);
        forgetMendedDamage();
    }

    private void forgetMendedDamage() {
        if (hasDamage()) {
            damaged.retainAll(
                    Stream.ofNullable(catalog).flatMap(Catalog::extents).collect(Collectors.toSet()));
        }
    }
}
