package com.google.protobuf;

/** Takes the name of a class that the runner depends on, as another version of a library would. */
public class Message {
  public static String version() {
    return "the jar's own";
  }
}
