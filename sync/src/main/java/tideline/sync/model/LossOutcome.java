package tideline.sync.model;

import java.util.List;

/** What a replica makes of an operator's word that some writes are gone. */
public sealed interface LossOutcome {
    /** @param givenUp in words. The command goes on by itself until it can give those up. */
    record Begun(List<String> givenUp) implements LossOutcome {}

    /** Intact writes in {@code salvage/} have yet to be printed. */
    record SalvageUnprinted() implements LossOutcome {}

    /** The operator would do without a member of which the replica has never heard. */
    record UnknownMember(String name) implements LossOutcome {}
}
