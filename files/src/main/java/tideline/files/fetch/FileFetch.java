package tideline.files.fetch;

import static tideline.files.content.FileId.HASH_LIST;
import static tideline.files.link.FileReply.Outcome.BUSY;
import static tideline.files.link.FileReply.Outcome.HELD;
import static tideline.files.link.FileReply.Outcome.REFUSED;
import static tideline.files.link.FileReply.Outcome.UNREACHABLE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.files.catalog.FileCache;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.LocalCopy;
import tideline.files.content.CopyKind;
import tideline.files.content.FileChunks;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;
import tideline.sync.host.Lane;

/**
 * Fetches the chunks of one file that anybody here wants, from one source at a time. When the source fails, all who are
 * waiting are told, and may ask again. What has come is kept. On the loop.
 */
final class FileFetch {
    private static final int FEWEST_ASKED = 2;
    private static final int MOST_ASKED = 24;

    /** More chunks are asked for at once while they come within this time. Any more would wait in the source's memory. */
    private static final long PROMPT_MILLIS = 700;

    private static final long BUSY_PAUSE_MILLIS = 50;
    private static final long LONGEST_BUSY_MILLIS = 20_000;
    private static final long IDLE_MILLIS = 10_000;
    private static final long WIDE_SEARCH_PAUSE_MILLIS = 2_000;

    /** What every fetch uses. */
    record Tools(FileEnvironment env, FileCatalog catalog, FileCache cache, FileRouter router, ChunkMemory memory) {}

    private record Reader(int chunk, Consumer<FileReply> then) {}

    private final Tools tools;
    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileId id;
    private final Runnable unpin;
    private final List<Reader> readers = new ArrayList<>();
    private final List<Consumer<Outcome>> awaitingWhole = new ArrayList<>();
    private final BitSet readAhead = new BitSet();
    private final BitSet asked = new BitSet();
    private byte @Nullable [] hashList;
    private @Nullable FileAddress source;
    private @Nullable String writer;

    /** Counts changes of source, so that the failure of an earlier one does not end a later. */
    private int sourceNumber;

    private int mostAsked = 2 * FEWEST_ASKED;
    private boolean wantsWhole;
    private boolean isWorthCaching;
    private boolean hasSoughtRoom;
    private boolean isStoringRefused;
    private boolean isWaiting;
    private long progressMillis;

    /** Until then, a search asks only the likeliest holders. */
    private long wideSearchMillis;

    /** For a file that is loaded. */
    FileFetch(Tools tools, FileId id) {
        this.tools = tools;
        this.env = tools.env();
        this.catalog = tools.catalog();
        this.id = id;
        unpin = catalog.pin(id);
        wideSearchMillis = env.nowMillis();
    }

    void read(int chunk, int lastChunk, @Nullable String referenceWriter, Consumer<FileReply> then) {
        writer = referenceWriter;
        readers.add(new Reader(chunk, then));
        // A glance at a large file should not evict all the others.
        isWorthCaching |= 2 * (lastChunk - chunk + 1) > id.lastChunk();
        readAhead.set(chunk, Math.min(lastChunk, chunk + ChunkMemory.READ_AHEAD_CHUNKS) + 1);
        onDemand();
    }

    /** Returns the way to stop waiting, which does not stop the fetch. */
    Runnable fetchWhole(@Nullable FileAddress offered, Consumer<Outcome> then) {
        // A train may have moved to another depot, and a depot has a better link than any train.
        if (offered != null
                && (source == null
                        || (source.via() != null
                                && !offered.equals(source)
                                && (offered.via() == null || offered.name().equals(source.name()))))) {
            use(offered);
        }
        hasSoughtRoom &= wantsWhole;
        wantsWhole = true;
        awaitingWhole.add(then);
        onDemand();
        return () -> awaitingWhole.remove(then);
    }

    boolean isFetchingWhole() {
        return wantsWhole;
    }

    /** Returns whether it has ended. */
    boolean endIfIdle() {
        boolean isIdle = isIdle();
        if (isIdle) {
            unpin.run();
        }
        return isIdle;
    }

    private boolean isIdle() {
        return !wantsWhole
                && env.nowMillis() >= wideSearchMillis
                && !isWaiting
                && readers.isEmpty()
                && asked.isEmpty()
                && (source == null || env.nowMillis() - progressMillis > IDLE_MILLIS);
    }

    private void onDemand() {
        if (source == null && !isWaiting && catalog.get(id) instanceof LocalCopy copy) {
            catalog.expireSurvey(copy);
        }
        advance();
    }

    private void advance() {
        if (isWaiting) {
            return;
        }
        LocalCopy copy = catalog.get(id);
        if (copy == null) {
            advanceWithoutCopy();
            return;
        }
        hasSoughtRoom = true;
        tools.cache().noteUse(copy);
        takeReaders(copy::has).forEach(reader -> read(catalog, copy, reader.chunk(), reader.then()));
        if (copy.kind().isWhole()) {
            use(null);
            endWhole(HELD);
        } else if (copy.isBeingUploaded()) {
            pause();
        } else if (copy.needsSurvey()) {
            await(then -> catalog.survey(copy, then));
        } else if (copy.firstMissingChunk() > id.lastChunk()) {
            complete(copy);
        } else if (hashList == null && copy.has(HASH_LIST)) {
            await(then -> catalog.read(copy, HASH_LIST, list -> {
                hashList = list.orElse(null);
                then.run();
            }));
        } else if (isStoringRefused && !wantsWhole) {
            serveFromMemory(copy::has);
        } else {
            askForMore(
                    copy::has,
                    wantsWhole ? IntStream.rangeClosed(copy.firstMissingChunk(), id.lastChunk()) : readAhead.stream());
        }
    }

    /** A chunk that proves bad will have been fetched again by the time that the reader asks again. */
    static void read(FileCatalog catalog, LocalCopy copy, int chunk, Consumer<FileReply> then) {
        catalog.read(copy, chunk, bytes -> then.accept(bytes.map(FileReply::of).orElse(BUSY.reply())));
    }

    private void advanceWithoutCopy() {
        if (!hasSoughtRoom && (wantsWhole || (isWorthCaching && tools.cache().accepts(id.sizeBytes())))) {
            await(then -> tools.cache().makeRoom(id.sizeBytes() + id.lengthOf(HASH_LIST), hasRoom -> {
                hasSoughtRoom = true;
                if (hasRoom) {
                    // Nothing is evicted for a file that nobody can supply.
                    findSource(() -> catalog.begin(id), then);
                } else {
                    then.run();
                }
            }));
            return;
        }
        endWhole(REFUSED);
        serveFromMemory(_ -> false);
    }

    private void serveFromMemory(IntPredicate isOnDisk) {
        IntPredicate isInMemory = chunk -> inMemory(chunk) != null;
        for (Reader reader : takeReaders(isInMemory)) {
            tell(reader.then(), FileReply.of(Objects.requireNonNull(inMemory(reader.chunk()))));
        }
        askForMore(isInMemory.or(isOnDisk), readAhead.stream());
    }

    private void complete(LocalCopy copy) {
        // A damaged copy's name does not say whether it had been delivered, so it is delivered again.
        CopyKind kind = !copy.kind().isDisposable() ? CopyKind.UNSENT : env.isDepot() ? CopyKind.KEPT : CopyKind.CACHED;
        await(then -> catalog.complete(copy, kind, isWhole -> {
            endWhole(isWhole ? HELD : REFUSED);
            then.run();
        }));
    }

    private void askForMore(IntPredicate isHere, IntStream wanted) {
        int[] due = IntStream.concat(readers.stream().mapToInt(Reader::chunk), wanted)
                .map(chunk -> isHere.test(HASH_LIST) ? chunk : HASH_LIST)
                .filter(chunk -> !isHere.test(chunk) && !asked.get(chunk))
                .distinct()
                .limit(Math.max(0, mostAsked - asked.cardinality()))
                .toArray();
        // Otherwise a chunk would be fetched again once it had left the memory.
        IntStream.of(readAhead.stream().filter(isHere.or(asked::get)).toArray()).forEach(readAhead::clear);
        if (source instanceof FileAddress from) {
            IntStream.of(due).forEach(chunk -> ask(from, chunk));
        } else if (due.length > 0) {
            await(then -> findSource(() -> {}, then));
        }
    }

    private void findSource(Runnable ifFound, Runnable then) {
        // Thousands of trains may be prefetching a file whose author is in a tunnel.
        boolean isPrefetch =
                readers.isEmpty() && !(catalog.get(id) instanceof LocalCopy copy && copy.kind() == CopyKind.DAMAGED);
        boolean isWide = !isPrefetch && env.nowMillis() >= wideSearchMillis;
        Consumer<FileAddress> onFound = holder -> {
            use(Objects.requireNonNullElse(source, holder));
            ifFound.run();
            then.run();
        };
        Consumer<Outcome> onFailed = outcome -> {
            if (isWide && outcome == UNREACHABLE) {
                wideSearchMillis = env.nowMillis() + WIDE_SEARCH_PAUSE_MILLIS;
            }
            hasSoughtRoom = false;
            fail(catalog.get(id) instanceof LocalCopy copy && copy.mayHaveMore() ? UNREACHABLE : outcome);
            then.run();
        };
        if (source != null) {
            onFound.accept(source);
        } else {
            new HolderSearch(tools.env(), tools.router(), id, writer, onFound, onFailed).start(isWide);
        }
    }

    private void ask(FileAddress from, int chunk) {
        int askedOf = sourceNumber;
        long askedMillis = env.nowMillis();
        byte[] start = tools.memory().takeCut(id, chunk);
        asked.set(chunk);
        readAhead.clear(chunk);
        tools.router().ask(from, new FileQuestion.Read(id, chunk, start.length), reply -> {
            byte[] bytes = start.length == 0
                    ? reply.bytes()
                    : new ByteWriter().raw(start).raw(reply.bytes()).toBytes();
            boolean isPrompt = reply.outcome() == HELD && env.nowMillis() - askedMillis < PROMPT_MILLIS;
            mostAsked = Math.clamp(mostAsked + (isPrompt ? 1L : -1L), FEWEST_ASKED, MOST_ASKED);
            if (reply.outcome() == HELD) {
                check(chunk, bytes, askedOf);
            } else {
                tools.memory().putCut(id, chunk, bytes);
                onRefusal(chunk, reply.outcome(), askedOf);
            }
        });
    }

    private void check(int chunk, byte[] bytes, int askedOf) {
        byte[] list = Objects.requireNonNullElse(hashList, new byte[0]);
        tools.router().budget().addUnwritten(bytes.length);
        env.loop().offload(Lane.FILES, () -> FileChunks.isSound(id, chunk, bytes, list), isSound -> {
            if (isSound) {
                onChunk(chunk, bytes);
            } else {
                tools.router().budget().addUnwritten(-bytes.length);
                onRefusal(chunk, UNREACHABLE, askedOf);
            }
        });
    }

    private void onChunk(int chunk, byte[] bytes) {
        progressMillis = env.nowMillis();
        hashList = chunk == HASH_LIST ? bytes : hashList;
        takeReaders(wanted -> wanted == chunk).forEach(reader -> tell(reader.then(), FileReply.of(bytes)));
        Consumer<Boolean> onStored = isStored -> {
            tools.router().budget().addUnwritten(-bytes.length);
            if (!isStored) {
                tools.memory().putChecked(id, chunk, bytes);
                endWhole(REFUSED);
            }
            asked.clear(chunk);
            advance();
        };
        if (catalog.get(id) instanceof LocalCopy copy) {
            tools.cache().trim();
            catalog.store(copy, chunk, bytes, isStored -> {
                isStoringRefused = !isStored && catalog.holds(copy);
                onStored.accept(isStored);
            });
        } else {
            onStored.accept(false);
        }
    }

    private void onRefusal(int chunk, Outcome outcome, int askedOf) {
        asked.clear(chunk);
        if (outcome == BUSY && env.nowMillis() - progressMillis < LONGEST_BUSY_MILLIS) {
            pause();
        } else if (askedOf == sourceNumber) {
            fail(UNREACHABLE);
        }
        advance();
    }

    private void use(@Nullable FileAddress holder) {
        source = holder;
        sourceNumber++;
        progressMillis = env.nowMillis();
    }

    private void fail(Outcome outcome) {
        use(null);
        readAhead.clear();
        isWorthCaching = false;
        takeReaders(_ -> true).forEach(reader -> tell(reader.then(), outcome.reply()));
        endWhole(outcome);
    }

    private void endWhole(Outcome outcome) {
        wantsWhole = false;
        awaitingWhole.forEach(then -> tell(then, outcome));
        awaitingWhole.clear();
    }

    private List<Reader> takeReaders(IntPredicate ofChunk) {
        List<Reader> taken =
                readers.stream().filter(reader -> ofChunk.test(reader.chunk())).toList();
        readers.removeIf(reader -> ofChunk.test(reader.chunk()));
        return taken;
    }

    private byte @Nullable [] inMemory(int chunk) {
        return chunk == HASH_LIST ? hashList : tools.memory().checked(id, chunk);
    }

    /** Later, since whoever is told may ask again at once. */
    private <T> void tell(Consumer<T> waiter, T news) {
        env.loop().schedule(0, () -> waiter.accept(news));
    }

    private void pause() {
        if (!isWaiting) {
            long millis = Math.clamp((env.nowMillis() - progressMillis) / 4, BUSY_PAUSE_MILLIS, PROMPT_MILLIS);
            await(then -> env.loop().schedule(millis, then));
        }
    }

    /** Starts nothing else until this step says that it is over. */
    private void await(Consumer<Runnable> step) {
        isWaiting = true;
        step.accept(() -> {
            isWaiting = false;
            advance();
        });
    }
}
