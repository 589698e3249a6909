package tideline.sync.forkcheck;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.sync.wire.Message.CompareWrites;

/**
 * A question about many consecutive writes of one clock, with one digest for each page of their hashes. Its answer counts the
 * leading pages that are the same, and never says that any differ.
 *
 * <p>It travels as a {@link CompareWrites} about the complement of the clock, with a count and a digest for each page. A release
 * that knows nothing of pages takes that for an unknown clock, and answers that no page is the same.
 */
record PageDigests(long clock, long afterTick, List<Page> pages) {
    static final int MOST_PAGES = 64;

    record Page(int writes, long digest) {
        static Page of(List<Long> hashes) {
            var out = new ByteWriter();
            hashes.forEach(out::fixedLong);
            return new Page(hashes.size(), new ByteReader(Checksums.sha256().digest(out.toBytes())).fixedLong());
        }
    }

    static PageDigests in(CompareWrites question) {
        List<Long> numbers = question.hashes();
        MalformedException.unless(numbers.size() % 2 == 0 && numbers.size() <= 2 * MOST_PAGES, "a bad list of pages");
        List<Page> pages = new ArrayList<>();
        for (int i = 0; i < numbers.size(); i += 2) {
            long writes = numbers.get(i);
            MalformedException.unless(writes > 0 && writes <= CompareWrites.MOST_HASHES, "a page of a bad size");
            pages.add(new Page((int) writes, numbers.get(i + 1)));
        }
        return new PageDigests(~question.clock(), question.afterTick(), pages);
    }

    CompareWrites toMessage() {
        List<Long> numbers = new ArrayList<>();
        pages.forEach(page -> numbers.addAll(List.of((long) page.writes(), page.digest())));
        return new CompareWrites(~clock, afterTick, numbers);
    }

    /** The tick at which so many of the pages end. */
    long lastTickOf(int leadingPages) {
        return afterTick
                + pages.stream().limit(leadingPages).mapToLong(Page::writes).sum();
    }
}
