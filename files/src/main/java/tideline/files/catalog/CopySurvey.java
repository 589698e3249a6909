package tideline.files.catalog;

import static tideline.files.content.FileId.HASH_LIST;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import tideline.files.content.CopyName;
import tideline.files.content.FileHasher;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;

/**
 * One look at which chunks of a copy are sound. The list of hashes judges the others. If the list is bad, the contents may
 * still add up to the file's id, and then give the list back. It reads a chunk at a time, so that other files get their turns
 * on the lane. On the loop.
 */
final class CopySurvey {
    private static final long SHORTEST_REST_MILLIS = 500;

    /** A large copy with a bad sector must not keep the disk busy for as long as somebody asks for it. */
    private static final int REST_PER_READING = 10;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final LocalCopy copy;
    private final FileId id;
    private final Runnable then;
    private final long startMillis;
    private final BitSet sound = new BitSet();
    private boolean wasRefused;

    CopySurvey(FileEnvironment env, FileCatalog catalog, LocalCopy copy, Runnable then) {
        this.env = env;
        this.catalog = catalog;
        this.copy = copy;
        this.then = then;
        id = copy.id();
        startMillis = env.nowMillis();
    }

    void start() {
        checkFrom(HASH_LIST);
    }

    private void checkFrom(int chunk) {
        if (chunk > id.lastChunk()) {
            end();
            return;
        }
        test((reader, name) -> reader.read(name, chunk) != null, isSound -> {
            sound.set(chunk, isSound);
            if (sound.get(HASH_LIST)) {
                checkFrom(chunk + 1);
            } else {
                hashFrom(1, new FileHasher(id.sizeBytes()));
            }
        });
    }

    private void hashFrom(int chunk, FileHasher hasher) {
        if (chunk > id.lastChunk()) {
            onHashed(hasher);
            return;
        }
        BiFunction<ChunkReader, CopyName, Boolean> hashing = (reader, name) -> {
            Optional<byte[]> bytes = Optional.ofNullable(reader.readUnchecked(name, chunk));
            bytes.ifPresent(hasher::append);
            return bytes.isPresent();
        };
        test(hashing, isThere -> {
            if (isThere) {
                hashFrom(chunk + 1, hasher);
            } else {
                end();
            }
        });
    }

    private void onHashed(FileHasher hasher) {
        if (!hasher.finish().equals(id) || !catalog.mayChange(copy) || copy.kind.isWhole()) {
            end();
            return;
        }
        sound.set(1, id.lastChunk() + 1);
        catalog.lane().replaceHashList(copy, hasher.hashList(), isWritten -> {
            sound.set(HASH_LIST, isWritten);
            wasRefused |= !isWritten;
            end();
        });
    }

    private void test(BiFunction<ChunkReader, CopyName, Boolean> reading, Consumer<Boolean> passes) {
        catalog.lane().inspect(copy, reading, answer -> {
            wasRefused |= answer.isEmpty();
            passes.accept(answer.orElse(false));
        });
    }

    private void end() {
        long restMillis = Math.max(SHORTEST_REST_MILLIS, REST_PER_READING * (env.nowMillis() - startMillis));
        copy.sound = sound;
        // If a peer's list has been stored and still cannot be read, another survey would only fetch it again.
        copy.awaitsHashList = !sound.get(HASH_LIST) && !copy.hasUnsyncedChunks;
        copy.resurveyMillis = wasRefused ? Long.valueOf(env.nowMillis() + restMillis) : null;
        then.run();
    }
}
