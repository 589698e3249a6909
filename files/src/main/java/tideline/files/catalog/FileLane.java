package tideline.files.catalog;

import static tideline.files.content.CopyKind.DAMAGED;
import static tideline.files.content.CopyKind.PARTIAL;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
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
    private final long keepFreeBytes;
    private final FileTally tally;

    /** The groups whose names are durable. A process that was killed may have renamed a copy, and not have synced that. */
    private final BitSet synced = new BitSet();

    /** Blocks while it deletes what a crash has left of uploads. */
    FileLane(FileEnvironment env, FileFolder folder, long keepFreeBytes) {
        this.env = env;
        this.folder = folder;
        this.keepFreeBytes = keepFreeBytes;
        disk = folder.top();
        disk.list().stream().filter(name -> name.endsWith(FileDraft.SUFFIX)).forEach(disk::delete);
        tally = new FileTally(folder.groups());
        if (!tally.isComplete()) {
            disk.syncFolder();
        }
    }

    FileTally tally() {
        return tally;
    }

    /** Gives the kind of the file's copy, if there is one. A copy that cannot be looked for counts as damaged. */
    void find(FileId id, Consumer<Optional<CopyKind>> then) {
        attempt(() -> findNow(id), found -> then.accept(found.orElse(Optional.of(DAMAGED))));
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

    void read(LocalCopy copy, int chunk, Consumer<Optional<byte[]>> then) {
        env.loop()
                .offload(Lane.FILES, () -> Optional.ofNullable(FileChunks.read(disk, copy.nameOnDisk(), chunk)), then);
    }

    void check(LocalCopy copy, int first, int last, Consumer<BitSet> then) {
        env.loop().offload(Lane.FILES, () -> FileChunks.soundAmong(disk, copy.nameOnDisk(), first, last), then);
    }

    void write(LocalCopy copy, int chunk, byte[] bytes, Consumer<Boolean> then) {
        Runnable work = () -> {
            if (copy.nameOnDisk().kind().isDisposable() && spareBytes() < bytes.length) {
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
            disk.rename(draft, copy.nameOnDisk().path());
            noteOnDisk(copy);
            renameDurably(copy, CopyKind.UNSENT);
        };
        run(work, then);
    }

    /** A crash may undo this, or a deletion, and the work that led to it is then done again. */
    void rename(LocalCopy copy, CopyKind kind, Consumer<Boolean> then) {
        Runnable work = () -> {
            if (kind == DAMAGED) {
                // The damage may be that somebody has deleted it.
                open(copy).close();
                listNow(copy.id().group());
            }
            renameNow(copy, kind);
        };
        run(work, then);
    }

    void delete(LocalCopy copy) {
        Runnable work = () -> {
            if (copy.kindOnDisk != null) {
                disk.delete(copy.nameOnDisk().path());
                tally.move(copy.nameOnDisk(), null);
            }
        };
        run(work, _ -> {});
    }

    /** Negative if less is free than records should have. */
    void measureSpareBytes(LongConsumer then) {
        env.loop().offload(Lane.FILES, this::spareBytes, then::accept);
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
        Disk.File file =
                folder.subfolder(copy.id().group()).open(copy.nameOnDisk().toString());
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
