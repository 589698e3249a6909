package tideline.sync.delta;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Origin;
import tideline.record.Replaced;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Seal;
import tideline.record.range.RangeSet;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures.Holder;

/**
 * One clock's writes in a block from a train, as far as no depot has sealed them. Only their writer can speak for those.
 *
 * @param opening the clock's definition, if the block has it
 * @param signers the trains whose good seals and grants cover all these writes
 * @param removes the highest tick of each real clock that they remove values up to
 * @param isForDepotsOnly whether any is in a collection that no train may change
 * @param isOutsideGrant whether any is outside the grant of the train that sent the block
 */
public record Claim(
        Tag last,
        @Nullable Clock opening,
        List<Holder> signers,
        ClockMap removes,
        boolean isForDepotsOnly,
        boolean isOutsideGrant) {

    private static final class Tally {
        final Map<Long, Long> removed = new LinkedHashMap<>();
        final List<Holder> signers;
        long lastTick;
        boolean isForDepotsOnly;
        boolean isOutsideGrant;

        Tally(List<Holder> signers) {
            this.signers = signers;
        }

        void add(DecodedBlock decoded, int row, RangeSet sendersGrant) {
            Predicate<RangeSet> excludes = grant ->
                    !grant.isAll() && !grant.contains(decoded.write(row).key());
            isOutsideGrant |= excludes.test(sendersGrant);
            signers.removeIf(holder -> excludes.test(holder.signer().grant()));
            lastTick = decoded.tick(row);
            isForDepotsOnly |= Key.isForDepotsOnly(decoded.shape(row).collection());
            for (Replaced entry : decoded.replaced(row)) {
                if ((entry.presence() || !entry.fields().isEmpty())
                        && !Origin.isLasting(entry.tag().clock())) {
                    removed.merge(entry.tag().clock(), entry.tag().tick(), Math::max);
                }
            }
        }

        Claim toClaim(long clock, @Nullable Clock opening) {
            List<Tag> removes = new ArrayList<>();
            removed.forEach((other, tick) -> removes.add(new Tag(other, tick)));
            return new Claim(
                    new Tag(clock, lastTick), opening, signers, ClockMap.of(removes), isForDepotsOnly, isOutsideGrant);
        }
    }

    /** Verifies the seals of a block that is sound. From any thread. */
    static List<Claim> allIn(Block block, RangeSet sendersGrant, Environment env) {
        if (env.signatures() == null && !block.hasAnyForDepotsOnly()) {
            return List.of();
        }
        var byDepots = new BitSet();
        Map<Holder, BitSet> byTrains = new LinkedHashMap<>();
        for (Seal seal : block.seals()) {
            if (env.keyring().signerOf(seal, block) instanceof Holder signer) {
                (signer.isDepot() ? byDepots : byTrains.computeIfAbsent(signer, _ -> new BitSet()))
                        .or(seal.rowsOf(block));
            }
        }
        return byDepots.cardinality() == block.writeCount()
                ? List.of()
                : allBut(byDepots, block, byTrains, sendersGrant);
    }

    private static List<Claim> allBut(
            BitSet byDepots, Block block, Map<Holder, BitSet> byTrains, RangeSet sendersGrant) {
        DecodedBlock decoded = block.peek();
        Map<Long, Tally> tallies = new LinkedHashMap<>();
        for (int next = byDepots.nextClearBit(0); next < decoded.size(); next = byDepots.nextClearBit(next + 1)) {
            int row = next;
            Tally tally =
                    tallies.computeIfAbsent(decoded.clock(row), _ -> new Tally(new ArrayList<>(byTrains.keySet())));
            tally.add(decoded, row, sendersGrant);
            byTrains.forEach((signer, rows) -> {
                if (!rows.get(row)) {
                    tally.signers.remove(signer);
                }
            });
        }
        Map<Long, Clock> openings = new LinkedHashMap<>();
        block.ranges().openings().forEach(opening -> openings.put(opening.id(), opening));
        List<Claim> claims = new ArrayList<>();
        tallies.forEach((clock, tally) -> claims.add(tally.toClaim(clock, openings.get(clock))));
        return claims;
    }
}
