package tideline.sync.metadata;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Tag;

/**
 * What a replica that is cut off must still know after a restart.
 *
 * @param handedOut those of its own writes that may have left it
 * @param revocations the digest of the certificates that were revoked when it was last in contact
 * @param ended those of that map's clocks whose process stopped cleanly, so that no later tick of theirs was ever used
 * @param hadLinks whether it could still hand out writes, so that after a crash any may have left it
 */
public record LastContact(
        ClockMap handedOut, long revocations, List<Long> ended, Unfinished unfinished, boolean hadLinks) {
    /**
     * Disputes over tags, which a later link would not find again once the first copies have gone out.
     *
     * @param firstDisputed of each clock
     * @param settled the last tick of each clock whose other write has been fetched, until a depot has confirmed it
     * @param lacksTheirs whether the peer's writes under those tags can then be had only with a new store
     */
    public record Unfinished(List<Tag> firstDisputed, List<Tag> settled, boolean lacksTheirs) {
        public static final Unfinished NONE = new Unfinished(List.of(), List.of(), false);
    }

    LastContact withLinks() {
        return new LastContact(handedOut, revocations, ended, unfinished, true);
    }

    static LastContact readFrom(ByteReader in) {
        return new LastContact(
                ClockMap.readFrom(in),
                in.fixedLong(),
                in.list(ByteReader::fixedLong),
                new Unfinished(in.list(Tag::readFrom), in.list(Tag::readFrom), in.bool()),
                in.remaining() > 0 && in.bool());
    }

    void writeTo(ByteWriter out) {
        handedOut.writeTo(out);
        out.fixedLong(revocations).list(ended, (clock, _) -> out.fixedLong(clock));
        out.list(unfinished.firstDisputed(), Tag::writeTo)
                .list(unfinished.settled(), Tag::writeTo)
                .bool(unfinished.lacksTheirs())
                .bool(hadLinks);
    }
}
