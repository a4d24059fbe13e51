<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-folders</artifactId>
  <description>The layout, syncing and removal of local folders</description>

  <properties>
    <!-- Part of the Hadoop connector. -->
    <maven.compiler.release>${connector.java}</maven.compiler.release>
    <maven.compiler.testRelease>25</maven.compiler.testRelease>
  </properties>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
