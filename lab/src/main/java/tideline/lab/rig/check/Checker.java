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
        Faults faults = new Faults(history);
        Durability durability = new Durability(history, faults);
        Order order = new Order(history, faults);
        Service service = new Service(history, faults);
        ConvergenceCheck convergence = new ConvergenceCheck(history);
        return Stream.of(
                        durability.writersKeepWhatTheySaved(),
                        durability.readersKeepWhatTheyShowed(),
                        durability.nothingSafeIsLost(),
                        order.noHoles(),
                        order.noTagIsGivenTwice(),
                        order.eachWriteArrivesOnce(),
                        new Currency(history, faults).currentIsTrue(),
                        service.readsAreServed(),
                        convergence.allSettleInTime(),
                        convergence.allHoldTheSame(),
                        service.writesAreNotRefused())
                .sorted(Comparator.comparingInt(Finding::promise))
                .toList();
    }
}
