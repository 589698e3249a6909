package tideline.simulator.scripted;

import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.stream.IntStream;
import tideline.simulator.world.Machine;

/** The words in which cases with neighbours are told. */
public abstract class Yard extends Script {
    /** Neighbours named train-1 and so on, once they are current and have settled on one fetcher. */
    public List<Machine> addYard(int count, String... depots) {
        List<String> names =
                IntStream.rangeClosed(1, count).mapToObj(i -> "train-" + i).toList();
        fleet.neighbours(names);
        List<Machine> trains =
                names.stream().map(name -> fleet.addTrain(name, depots)).toList();
        settle(trains);
        return trains;
    }

    /** train-1 uses depot-1 and train-2 uses depot-2. The second follows the first. */
    public List<Machine> addPairAtTwoDepots() {
        fleet.neighbours(List.of("train-1", "train-2"));
        List<Machine> trains = List.of(fleet.addTrain("train-1", "depot-1"), fleet.addTrain("train-2", "depot-2"));
        settle(trains);
        return trains;
    }

    public static List<Machine> fetchersAmong(List<Machine> trains) {
        return trains.stream()
                .filter(train -> train.isUp() && sourceOf(train).startsWith("depot"))
                .toList();
    }

    public static String sourceOf(Machine train) {
        return String.valueOf(train.status().source());
    }

    private void settle(List<Machine> trains) {
        fleet.neighbours(List.of());
        fleet.converge();
        fleet.runFor(ofSeconds(8));
    }
}
