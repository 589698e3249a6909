package tideline.files;

import java.util.List;

/**
 * A replica's account of its files, for operators.
 *
 * @param unsentFiles uploaded here, and not yet on two depots or the only depot
 * @param keptFiles those that this depot keeps for the fleet
 * @param cachedFiles those that may be deleted at any time, including any that have only partly arrived
 * @param damagedFiles kept or unsent files with a bad chunk that no peer has replaced yet
 * @param underreplicatedFiles kept files that some depot which should also keep them is not known to hold
 * @param fileReclaimingAwaits the members that must link before this depot deletes the files that nothing refers to
 */
public record FileStatus(
        long unsentFiles,
        long unsentFileBytes,
        long keptFiles,
        long keptFileBytes,
        long cachedFiles,
        long cachedFileBytes,
        long damagedFiles,
        long underreplicatedFiles,
        List<String> fileReclaimingAwaits) {}
