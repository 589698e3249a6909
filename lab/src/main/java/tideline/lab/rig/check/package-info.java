/** Holds a history against the five promises, without trusting any replica's digest or counters. */
package tideline.lab.rig.check;
