<?xml version="1.0" encoding="UTF-8"?>
<!-- A job's project. Copy it, and build it with: ROOST_HOME=/opt/roost mvn package -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>longest</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <!-- Workers provide these two. Any other library has to be packed into the jar. -->
  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-api</artifactId>
      <version>installed</version>
      <scope>system</scope>
      <systemPath>${env.ROOST_HOME}/share/roost-api.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-formats</artifactId>
      <version>installed</version>
      <scope>system</scope>
      <systemPath>${env.ROOST_HOME}/share/roost-formats.jar</systemPath>
    </dependency>
  </dependencies>

  <build>
    <finalName>longest</finalName>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
        <configuration>
          <archive>
            <manifest>
              <mainClass>example.Longest</mainClass>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
