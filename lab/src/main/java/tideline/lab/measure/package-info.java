/** What every harness needs to make timed calls, record their latencies and report its figures. */
package tideline.lab.measure;
