package tideline.sync.host;

/**
 * What lies outside a virtual machine's memory, and so does not go back when the machine is reverted to a snapshot. A
 * counter never changes where no hypervisor provides it. From any thread, and the counters cost no more than a field.
 */
public interface Hypervisor {
    /** For a machine that is never reverted. */
    Hypervisor NONE = new Hypervisor() {
        @Override
        public long generation() {
            return 0;
        }

        @Override
        public long disruptions() {
            return 0;
        }

        @Override
        public long entropy() {
            return 0;
        }
    };

    /** Changes before the machine goes on from a saved state. Two reverts to one snapshot may give the same number. */
    long generation();

    /** Changes then too, but also when the machine has merely moved to another host. */
    long disruptions();

    /** Differs after each revert, whereas {@link Host#random} may go on from where the snapshot left it. */
    long entropy();
}
