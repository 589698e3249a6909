package tideline.files.catalog;

import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.PARTIAL;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileDraft;
import tideline.files.content.FileFolder;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.sync.host.Lane;

/**
 * The disk's side of the {@link FileCatalog}. Its work is done and reported in order, so a read never meets a rename. A
 * failure costs only the work that met it, whose callback is given false or nothing.
 */
final class FileLane {
    private final FileEnvironment env;
    private final FileFolder folder;
    private final Disk disk;
    private final ChunkReader reader;
    private final long keepFreeBytes;
    private final FileTally tally = new FileTally();

    /** The groups whose names are durable. A process that was killed may have renamed a copy, and not have synced that. */
    private final BitSet synced = new BitSet();

    FileLane(FileEnvironment env, FileFolder folder, long keepFreeBytes) {
        this.env = env;
        this.folder = folder;
        this.keepFreeBytes = keepFreeBytes;
        disk = folder.top();
        reader = new ChunkReader(disk);
    }

    FileTally tally() {
        return tally;
    }

    /** Deletes what a crash has left of uploads, so it must come before any begins. */
    void deleteDraftsNow() {
        disk.list().stream().filter(name -> name.endsWith(FileDraft.SUFFIX)).forEach(disk::delete);
    }

    void listGroups(Consumer<Boolean> then) {
        env.runRetryable("looking for files", this::listGroupsNow, then);
    }

    void listGroupsNow() {
        List<Integer> groups = folder.groups();
        if (!groups.isEmpty()) {
            disk.syncFolder();
        }
        tally.noteGroups(groups);
    }

    /** Gives the file's copy, if there is one. If the disk cannot say, it gives a damaged one, and looks again at each use. */
    void find(FileId id, Consumer<Optional<LocalCopy>> then) {
        attempt(() -> findNow(id), found -> {
            Optional<LocalCopy> copy =
                    found.orElse(Optional.of(DAMAGED)).map(kind -> new LocalCopy(id, kind, env.nowMillis()));
            copy.ifPresent(made -> made.isUnlocated = found.isEmpty());
            then.accept(copy);
        });
    }

    void list(int group, Consumer<Optional<List<CopyName>>> then) {
        attempt(() -> listNow(group), then);
    }

    /** Also counts the group again, which finds any copy that somebody else has deleted. */
    List<CopyName> listNow(int group) {
        Map<FileId, CopyName> copies = new LinkedHashMap<>();
        folder.copiesIn(group).forEach(name -> copies.merge(name.id(), name, this::deleteWorse));
        List<CopyName> names = List.copyOf(copies.values());
        tally.recount(group, names);
        return names;
    }

    /** Gives nothing if the disk refuses, which is not reported since the reader tries again. */
    <T> void inspect(LocalCopy copy, BiFunction<ChunkReader, CopyName, T> reading, Consumer<Optional<T>> then) {
        Supplier<Optional<T>> work = () -> {
            try {
                return Optional.of(reading.apply(reader, locate(copy)));
            } catch (UncheckedIOException | DiskFullException _) {
                return Optional.empty();
            }
        };
        env.loop().offload(Lane.FILES, work, then);
    }

    /** The old list is cut off first, so that the new one does not depend on a bad sector. */
    void replaceHashList(LocalCopy copy, byte[] hashList, Consumer<Boolean> then) {
        Runnable work = () -> {
            reader.remember(copy.id(), hashList);
            try (Disk.File file = open(copy)) {
                file.truncate(copy.id().offsetOf(FileId.HASH_LIST));
                file.write(copy.id().offsetOf(FileId.HASH_LIST), hashList);
                file.sync();
            }
        };
        run(work, then);
    }

    void write(LocalCopy copy, int chunk, byte[] bytes, Consumer<Boolean> then) {
        Runnable work = () -> {
            if (locate(copy).kind().isDisposable() && spareBytes() < bytes.length) {
                throw new DiskFullException("the rest of the disk is for records");
            }
            try (Disk.File file = open(copy)) {
                long offset = copy.id().offsetOf(chunk);
                file.write(offset, bytes);
                if ((offset + bytes.length) % FileDraft.SYNC_EVERY_BYTES == 0) {
                    file.sync();
                }
            }
        };
        run(work, then);
    }

    /** Makes the copy and its new kind durable. */
    void complete(LocalCopy copy, CopyKind kind, Consumer<Boolean> then) {
        Runnable work = () -> {
            try (Disk.File file = open(copy)) {
                file.sync();
            }
            renameDurably(copy, kind);
        };
        run(work, then);
    }

    /** Puts a finished upload in the copy's place, durably. */
    void install(String draft, LocalCopy copy, Consumer<Boolean> then) {
        Runnable work = () -> {
            folder.subfolder(copy.id().group());
            disk.rename(draft, locate(copy).path());
            noteOnDisk(copy);
            renameDurably(copy, CopyKind.UNSENT);
        };
        run(work, then);
    }

    /** A crash may undo this, or a deletion, and the work that led to it is then done again. */
    void rename(LocalCopy copy, CopyKind kind, Consumer<Boolean> then) {
        Runnable work = () -> {
            CopyName name = locate(copy);
            if (!kind.isWhole() && !listNow(copy.id().group()).contains(name)) {
                // The damage is that somebody has deleted it.
                open(copy).close();
                listNow(copy.id().group());
            }
            renameNow(copy, kind);
        };
        run(work, then);
    }

    void delete(LocalCopy copy) {
        Runnable work = () -> {
            CopyName name = locate(copy);
            if (copy.kindOnDisk != null) {
                disk.delete(name.path());
                tally.move(name, null);
            }
        };
        run(work, _ -> {});
    }

    /** Negative if less is free than records should have. */
    void measureSpareBytes(LongConsumer then) {
        env.loop().offload(Lane.FILES, this::spareBytes, then::accept);
    }

    private CopyName locate(LocalCopy copy) {
        if (copy.isUnlocated) {
            copy.kindOnDisk = findNow(copy.id()).orElse(null);
            copy.isUnlocated = false;
        }
        return copy.nameOnDisk();
    }

    private Optional<CopyKind> findNow(FileId id) {
        List<CopyName> copies = Arrays.stream(CopyKind.values())
                .map(kind -> new CopyName(id, kind))
                .filter(name -> tally.mayHave(name) && exists(name))
                .toList();
        if (!copies.isEmpty()) {
            syncOnce(id.group());
        }
        return copies.stream().reduce(this::deleteWorse).map(CopyName::kind);
    }

    private boolean exists(CopyName name) {
        try (Disk.File file = disk.openToRead(name.path())) {
            return file != null;
        } catch (ReadRefusedException _) {
            // A copy that will not open must still be found, so that it can be counted as damaged.
            return folder.copiesIn(name.id().group()).contains(name);
        }
    }

    /** A crash may leave two copies of one file. Returns the one that stays. */
    private CopyName deleteWorse(CopyName one, CopyName other) {
        boolean isOneBetter = one.kind().compareTo(other.kind()) < 0;
        disk.delete((isOneBetter ? other : one).path());
        return isOneBetter ? one : other;
    }

    private void syncOnce(int group) {
        if (!synced.get(group)) {
            folder.subfolder(group).syncFolder();
            synced.set(group);
        }
    }

    private Disk.File open(LocalCopy copy) {
        Disk.File file = folder.subfolder(copy.id().group()).open(locate(copy).toString());
        noteOnDisk(copy);
        return file;
    }

    private void noteOnDisk(LocalCopy copy) {
        if (copy.kindOnDisk == null) {
            copy.kindOnDisk = PARTIAL;
            tally.move(null, copy.nameOnDisk());
        }
    }

    private long spareBytes() {
        return disk.usableBytes() - keepFreeBytes;
    }

    private void renameDurably(LocalCopy copy, CopyKind kind) {
        renameNow(copy, kind);
        synced.clear(copy.id().group());
        syncOnce(copy.id().group());
    }

    private void renameNow(LocalCopy copy, CopyKind kind) {
        if (kind != copy.kindOnDisk) {
            var renamed = new CopyName(copy.id(), kind);
            disk.rename(copy.nameOnDisk().path(), renamed.path());
            tally.move(copy.nameOnDisk(), renamed);
            copy.kindOnDisk = kind;
        }
    }

    private <T> void attempt(Supplier<T> work, Consumer<Optional<T>> then) {
        env.replica().offloadRetryable(Lane.FILES, "looking for files", work, then);
    }

    private void run(Runnable work, Consumer<Boolean> then) {
        env.runRetryable("storing a file", work, then);
    }
}
