/** A binding for the Yahoo! Cloud Serving Benchmark. */
package tideline.lab.ycsb;
