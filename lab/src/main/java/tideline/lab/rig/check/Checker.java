package tideline.lab.rig.check;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tideline.lab.rig.history.History;

/** All the checks. */
public final class Checker {
    private Checker() {}

    /** A finding for each claim, in order of promise. */
    public static List<Finding> check(History history) {
        FaultPeriods faults = new FaultPeriods(history);
        DurabilityCheck durability = new DurabilityCheck(history, faults);
        WriteOrderCheck order = new WriteOrderCheck(history, faults);
        AvailabilityCheck service = new AvailabilityCheck(history, faults);
        ConvergenceCheck convergence = new ConvergenceCheck(history);
        return Stream.of(
                        durability.writersKeepWhatTheySaved(),
                        durability.readersKeepWhatTheyShowed(),
                        durability.nothingSafeIsLost(),
                        order.noHoles(),
                        order.noTagIsGivenTwice(),
                        order.eachWriteArrivesOnce(),
                        new CurrentStateCheck(history, faults).currentIsTrue(),
                        service.readsAreServed(),
                        convergence.allSettleInTime(),
                        convergence.allHoldTheSame(),
                        service.writesAreNotRefused())
                .sorted(Comparator.comparingInt(Finding::promise))
                .toList();
    }
}
