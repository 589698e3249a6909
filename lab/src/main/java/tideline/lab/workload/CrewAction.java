package tideline.lab.workload;

import java.util.random.RandomGenerator;

/** What a write does, and to which asset or defect, before it has a body. */
record CrewAction(Kind kind, int number) {
    enum Kind {
        READING,
        PATCH_DEFECT,
        PUT_DEFECT,
        DELETE_DEFECT,
        /** Only in the shape with lines. Its number is a line. */
        ALERT;

        static Kind draw(RandomGenerator random) {
            int percent = random.nextInt(100);
            if (percent < 85) {
                return READING;
            }
            if (percent < 95) {
                return PATCH_DEFECT;
            }
            return percent < 99 ? PUT_DEFECT : DELETE_DEFECT;
        }
    }
}
