<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-each</artifactId>
  <description>Jobs that run a program once for each file</description>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-runner</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-stream</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-mount</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
