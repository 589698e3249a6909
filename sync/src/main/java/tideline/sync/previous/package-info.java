/** Everything that exists only for links with the previous release. The next release replaces all of it. */
package tideline.sync.previous;
