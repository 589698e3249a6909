package tideline.sync.wire;

import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/** How a replica that is about to give writes up first collects those that are in reach beyond its own links. */
public sealed interface GatherMessage extends Message.Tagged {
    /**
     * Asks the receiver to fetch what its other peers hold, and to ask the same of them.
     *
     * @param id the same throughout the fleet
     * @param isFromDepot whether a depot began it, and only depots have passed it on
     */
    record Gather(long id, boolean isFromDepot) implements GatherMessage {
        @Override
        public int kind() {
            return 1;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, id).flag(2, isFromDepot);
        }
    }

    /**
     * @param writes what the asker is to fetch from the sender
     * @param leavesSalvage whether the sender, or a replica that it asked, has set-aside writes that wait for others
     */
    record Gathered(long id, ClockMap writes, boolean leavesSalvage) implements GatherMessage {
        public Gathered(long id, ClockMap writes) {
            this(id, writes, false);
        }

        @Override
        public int kind() {
            return 2;
        }

        @Override
        public void writeTo(FieldWriter out, ClockMap base) {
            out.number(1, id).value(2, to -> writes.writeChanges(base, to)).flag(3, leavesSalvage);
        }
    }

    static GatherMessage read(int kind, FieldReader in, ClockMap base) {
        return switch (kind) {
            case 1 -> new Gather(in.number(1), in.flag(2));
            case 2 -> new Gathered(in.number(1), in.value(2, from -> WireFields.readMap(base, from)), in.flag(3));
            default -> throw new MalformedException("an unknown message about gathering");
        };
    }
}
