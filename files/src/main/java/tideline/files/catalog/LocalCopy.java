package tideline.files.catalog;

import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;

/** This replica's copy of one file. Only the {@link FileCatalog} changes it. */
public final class LocalCopy {
    private final FileId id;

    CopyKind kind;

    /** The kind in the file's name, which follows the other. Null while there is no file. Only the lane uses it. */
    @Nullable
    CopyKind kindOnDisk;

    /** The disk failed when it was looked for, so the last field is a guess. Only the lane uses it. */
    boolean isUnlocated;

    /** Of a copy that is not whole, the chunks that are sound. Null until they have been surveyed. */
    @Nullable
    BitSet sound;

    /** From when another survey is worth making, if the disk refused a part of the last. */
    @Nullable
    Long resurveyMillis;

    /** The last survey had no list of hashes to judge the other chunks by. */
    boolean awaitsHashList;

    /** Whether a chunk has been written since the copy was last synced. */
    boolean hasUnsyncedChunks;

    /** Uploads of these bytes whose writes have yet to be saved or refused. Meanwhile nothing else changes the copy. */
    int uploads;

    /** What the copy goes back to if all of those are refused. Null until one is on the disk. */
    @Nullable
    CopyKind kindWithoutUploads;

    long usedMillis;

    LocalCopy(FileId id, CopyKind kind, long usedMillis) {
        this.id = id;
        this.kind = kind;
        this.kindOnDisk = kind;
        this.usedMillis = usedMillis;
    }

    public FileId id() {
        return id;
    }

    public CopyKind kind() {
        return kind;
    }

    public CopyName name() {
        return new CopyName(id, kind);
    }

    public boolean isBeingUploaded() {
        return uploads > 0;
    }

    /** Whether it is whole, and will stay until others have it or nothing refers to it. */
    public boolean isKept() {
        return kind.isWhole()
                && !Objects.requireNonNullElse(kindWithoutUploads, kind).isDisposable();
    }

    public boolean needsSurvey() {
        return !kind.isWhole() && sound == null;
    }

    /** Whether chunks that count as missing may be sound, since the disk has only refused them. */
    public boolean mayHaveMore() {
        return resurveyMillis != null;
    }

    public boolean has(int chunk) {
        return kind.isWhole() || (sound != null && sound.get(chunk));
    }

    /** Beyond the last chunk if it has them all. */
    public int firstMissingChunk() {
        return kind.isWhole() ? id.lastChunk() + 1 : sound == null ? 0 : sound.nextClearBit(0);
    }

    void forgetSurvey() {
        sound = null;
        resurveyMillis = null;
        awaitsHashList = false;
    }

    CopyName nameOnDisk() {
        return new CopyName(id, Objects.requireNonNullElse(kindOnDisk, CopyKind.PARTIAL));
    }
}
