/** Text that people have saved, with whatever editor. */
package tideline.base.text;
