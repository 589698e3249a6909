package tideline.lab.workload;

import java.util.random.RandomGenerator;

/** The records of one collection that one writer comes to. For one thread. */
sealed interface TrackWalk {
    /** The next record along the track. */
    int step();

    /** A record that other writers are likely to write too. */
    int popular();

    /** Walks all ids from a random start. */
    final class Anywhere implements TrackWalk {
        private final IdSpace ids;
        private final RandomGenerator random;
        private int position;

        Anywhere(IdSpace ids, RandomGenerator random) {
            this.ids = ids;
            this.random = random;
            this.position = random.nextInt(ids.count());
        }

        @Override
        public int step() {
            position = (position + 1) % ids.count();
            return position;
        }

        @Override
        public int popular() {
            return ids.popular(random);
        }
    }

    /** Walks a line to its end, and then another line of the region. Busy lines are chosen more often. */
    final class Regional implements TrackWalk {
        private final IdSpace ids;
        private final LineTraffic.Region region;
        private final RandomGenerator random;
        private int position;

        Regional(IdSpace ids, LineTraffic.Region region, RandomGenerator random) {
            this.ids = ids;
            this.region = region;
            this.random = random;
            this.position = ids.anyOn(region.drawLine(random), random);
        }

        @Override
        public int step() {
            boolean atEndOfLine = ids.lineOf(position + 1) != ids.lineOf(position);
            position = atEndOfLine ? ids.firstOn(region.drawLine(random)) : position + 1;
            return position;
        }

        @Override
        public int popular() {
            return ids.popularOn(region.drawLineOfPopularRecord(random), random);
        }
    }
}
