/** The figures of a run, as JSON and as a page of plots. */
package tideline.lab.rig.report;
