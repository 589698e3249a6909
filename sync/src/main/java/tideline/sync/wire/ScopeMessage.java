package tideline.sync.wire;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.record.range.RangeSet;

/** What a scoped replica tells a depot. */
public sealed interface ScopeMessage extends Message.Tagged {
    /** Goes just before the sender's first map, and stands for as long as the link does. */
    record Declared(RangeSet scope) implements ScopeMessage {

        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.value(1, scope::writeTo);
        }
    }

    /** Goes just before a {@link Message.Request}, and names the dictionaries that its slices need not bring. */
    record DictionariesHeld(List<String> hashes) implements ScopeMessage {
        public static final int MOST = 8;
        public static final DictionariesHeld NONE = new DictionariesHeld(List.of());

        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.values(1, hashes, (hash, to) -> to.string(hash));
        }
    }

    /**
     * Goes just before a {@link Message.Request}, while the sender lacks some ranges of its scope.
     *
     * @param held the ranges that it has
     * @param needs what a snapshot must have, if it is to bring the other ranges
     */
    record Widening(long stream, RangeSet held, ClockMap needs) implements ScopeMessage {
        @Override
        public int kind() {
            return 3;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, stream).value(2, held::writeTo).value(3, needs::writeTo);
        }
    }

    /** Asks for the depot's newest map, which the sender otherwise hears only in the handshake. */
    record MapWanted() implements ScopeMessage {
        @Override
        public int kind() {
            return 4;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {}
    }

    static ScopeMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new Declared(in.value(1, RangeSet::readFrom));
            case 2 -> new DictionariesHeld(in.values(1, DictionariesHeld.MOST, ByteReader::string));
            case 3 ->
                new Widening(
                        in.number(1),
                        in.value(2, RangeSet::readFrom),
                        WireFields.bounded(in.value(3, ClockMap::readFrom)));
            case 4 -> new MapWanted();
            default -> throw new MalformedException("an unknown message about scopes");
        };
    }
}
