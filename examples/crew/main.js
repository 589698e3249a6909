import { startOnTrain } from "./crew.js";
import { offline } from "./replica.js";
import { startOnTablet } from "./tablet.js";

if (offline) startOnTablet();
else startOnTrain();
